package migrate

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/pause"
)

// An etcd is fenced with the CORRUPT alarm, the only one that stops deletes and expiry as well as puts. It is
// replicated, survives restarts, and leaves reads alone. Its member ID is the cluster's ID plus the number of the
// run that raised it, so a request to lift it that etcd runs late cannot lift the fence of a later run.

const (
	// A request about alarms or Auth that a member has not answered in this time goes to the next.
	memberLimit = 2 * time.Second
	askAgain    = 100 * time.Millisecond
	// After so many refusals by Auth, it is no passing change that causes them.
	maxAuthChanges = 3
)

func (e *etcd) alarm(ctx context.Context, action pb.AlarmRequest_AlarmAction, id uint64) (*pb.AlarmResponse, error) {
	return pb.NewMaintenanceClient(e.ActiveConnection()).Alarm(ctx, &pb.AlarmRequest{Action: action, MemberID: id, Alarm: pb.AlarmType_CORRUPT})
}

// insist makes requests that do no harm if they run twice or late.
func (e *etcd) insist(ctx context.Context, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	for limit, changes := memberLimit, 0; ; limit += limit / 4 {
		attempt, cancel := context.WithTimeout(ctx, limit)
		err := do(attempt)
		cancel()
		again := status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded
		if authChanged(err) {
			again, changes = changes < maxAuthChanges, changes+1
		}
		if !again || !pause.For(ctx, askAgain) {
			return e.named(err)
		}
	}
}

// alarms returns the IDs of the chosen alarms that are up.
func (e *etcd) alarms(ctx context.Context, chosen func(id uint64) bool) (ids []uint64, err error) {
	err = e.insist(ctx, func(ctx context.Context) error {
		if _, err := e.signIn(ctx); err != nil {
			return err
		}
		reply, err := e.alarm(ctx, pb.AlarmRequest_GET, 0)
		for _, alarm := range reply.GetAlarms() {
			if chosen(alarm.MemberID) {
				ids = append(ids, alarm.MemberID)
			}
		}
		return err
	})
	return ids, err
}

// lift ends the chosen fences, and the lockout behind them.
func (e *etcd) lift(ctx context.Context, chosen func(id uint64) bool) error {
	ids, err := e.alarms(ctx, chosen)
	if err != nil || len(ids) == 0 {
		return err
	}
	if err := e.letIn(ctx); err != nil {
		return err
	}
	return each(ctx, ids, func(ctx context.Context, id uint64) error {
		return e.insist(ctx, func(ctx context.Context) error {
			_, err := e.alarm(ctx, pb.AlarmRequest_DEACTIVATE, id)
			return err
		})
	})
}

// raised reports whether an alarm is of this run or an earlier one.
func (m *importer) raised(id uint64) bool { return id-m.cluster.EtcdID() <= m.run }

func (m *importer) fence(ctx context.Context) (err error) {
	alarm := m.cluster.EtcdID() + m.run
	if m.standBy, err = startStandBy(ctx, m.options.StandBy(alarm)); err != nil {
		return err
	}
	err = all(m.etcds.all, func(e *etcd) error {
		_, err := e.alarm(ctx, pb.AlarmRequest_ACTIVATE, alarm)
		return e.named(err)
	})
	if err != nil {
		m.Say("the fence may still go up: process %d stays behind to lift it, until every member has answered", m.standBy.pid)
		m.inDoubt = true
	}
	return err
}

func (m *importer) unfence(ctx context.Context) error {
	err := all(m.etcds.all, func(e *etcd) error { return e.lift(ctx, m.raised) })
	if err == nil && m.standBy != nil && !m.inDoubt {
		m.standBy.dismiss()
	}
	return err
}
