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
	// A request about alarms that a member has not answered in this time goes to the next.
	memberLimit = 2 * time.Second
	askAgain    = 100 * time.Millisecond
)

func (e *etcd) alarm(ctx context.Context, action pb.AlarmRequest_AlarmAction, id uint64) (*pb.AlarmResponse, error) {
	return pb.NewMaintenanceClient(e.ActiveConnection()).Alarm(ctx, &pb.AlarmRequest{Action: action, MemberID: id, Alarm: pb.AlarmType_CORRUPT})
}

// insist makes a request about alarms that does no harm if it runs twice or late.
func (e *etcd) insist(ctx context.Context, action pb.AlarmRequest_AlarmAction, id uint64) (*pb.AlarmResponse, error) {
	return call(ctx, e, func(ctx context.Context) (*pb.AlarmResponse, error) {
		for limit := memberLimit; ; limit += limit / 4 {
			attempt, cancel := context.WithTimeout(ctx, limit)
			reply, err := e.alarm(attempt, action, id)
			cancel()
			if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded || !pause.For(ctx, askAgain) {
				return reply, err
			}
		}
	})
}

// alarms returns the IDs of the alarms that this run and earlier ones have raised.
func (m *importer) alarms(ctx context.Context, e *etcd) (ids []uint64, err error) {
	reply, err := e.insist(ctx, pb.AlarmRequest_GET, 0)
	for _, alarm := range reply.GetAlarms() {
		if alarm.MemberID-m.cluster.EtcdID() <= m.run {
			ids = append(ids, alarm.MemberID)
		}
	}
	return ids, err
}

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
	err := all(m.etcds.all, func(e *etcd) error {
		ids, err := m.alarms(ctx, e)
		if err != nil {
			return err
		}
		return each(ctx, ids, func(ctx context.Context, id uint64) error {
			_, err := e.insist(ctx, pb.AlarmRequest_DEACTIVATE, id)
			return err
		})
	})
	if err == nil && m.standBy != nil && !m.inDoubt {
		m.standBy.dismiss()
	}
	return err
}
