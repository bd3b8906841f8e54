package migrate

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"example.com/keyspace.git/internal/wire/pause"
)

// A grant takes no condition either, so one that a paused member still holds could bring back a lease that has since ended.
// grantsKey stands while a run may have a grant with no answer. A later run that finds it goes on only once every member
// has answered, and so has run what it held. The cutover then revokes those leases that have ended.

// wakeTime is for a member that has just woken, and may answer a new call ahead of the old ones.
const wakeTime = time.Second

// grants is what an export knows of its grants in one etcd.
type grants struct {
	mu         sync.Mutex
	noted      bool // grantsKey stands, and is this run's to delete
	unanswered int
}

// grantLease sends its request only once, since a repeat's answer says nothing of the first.
func (e *etcd) grantLease(ctx context.Context, id, ttl int64) error {
	if err := e.noteGrant(ctx); err != nil {
		return err
	}
	_, err := call(ctx, e, func(ctx context.Context) (*pb.LeaseGrantResponse, error) {
		reply, err := pb.NewLeaseClient(e.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: ttl}, grpc.WaitForReady(true))
		return reply, rpctypes.Error(err)
	})
	if err == nil || errors.Is(err, rpctypes.ErrLeaseExist) {
		e.grants.mu.Lock()
		defer e.grants.mu.Unlock()
		e.grants.unanswered--
	}
	return err
}

func (e *etcd) noteGrant(ctx context.Context) error {
	g := &e.grants
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.noted {
		if err := e.Write(ctx, []keyValue{{Key: []byte(grantsKey), Version: 1}}); err != nil {
			return err
		}
	}
	g.noted = true
	g.unanswered++
	return nil
}

// closeGrants deletes grantsKey, and fails if that must stay.
func (e *etcd) closeGrants(ctx context.Context) error {
	g := &e.grants
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unanswered > 0 {
		return e.named(errors.New("a grant has had no answer: repeat the command"))
	}
	if !g.noted {
		return nil
	}
	g.noted = false
	return e.Write(ctx, []keyValue{{Key: []byte(grantsKey)}})
}

// leaveGrants spares the next run its wait for every member, if it can. So a failure is no error.
func (s *etcdSide) leaveGrants(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerGrace)
	defer cancel()
	_ = all(s.all, func(e *etcd) error { return e.closeGrants(ctx) })
}

// awaitEarlierGrants reads grantsKey, which no earlier run can change once this one has its mark.
func (e *etcd) awaitEarlierGrants(ctx context.Context, config *tls.Config) error {
	found, err := e.get(ctx, grantsKey)
	if err != nil || len(found.Kvs) == 0 {
		return err
	}
	if err := e.hearEveryMember(ctx, config); err != nil {
		return err
	}
	pause.For(ctx, wakeTime)
	if err := e.hearEveryMember(ctx, config); err != nil {
		return err
	}
	e.grants.noted = true
	return nil
}

// hearEveryMember has each member that could take a grant serve a linearizable read, at one of the endpoints or where it says that it listens.
func (e *etcd) hearEveryMember(ctx context.Context, config *tls.Config) error {
	listed, err := call(ctx, e, func(ctx context.Context) (*clientv3.MemberListResponse, error) { return e.MemberList(ctx) })
	if err != nil {
		return err
	}
	silent, endpoints := map[uint64]string{}, e.Endpoints()
	for _, member := range listed.Members {
		if !member.IsLearner && len(member.ClientURLs) > 0 {
			silent[member.ID], endpoints = member.Name, slices.Concat(endpoints, member.ClientURLs)
		}
	}
	asking, stop := context.WithTimeout(ctx, connectLimit)
	defer stop()
	var mu sync.Mutex
	_ = all(endpoints, func(endpoint string) error { // a member needs only one that works
		client, err := dial([]string{endpoint}, config)
		if err != nil {
			return err
		}
		defer client.Close()
		reply, err := client.Get(asking, exportMark)
		if err != nil || reply.Header.ClusterId != e.id {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if delete(silent, reply.Header.MemberId); len(silent) == 0 {
			stop()
		}
		return nil
	})
	if len(silent) == 0 || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return e.named(fmt.Errorf("an earlier run may have had no answer to a grant, which could still bring an ended lease back, and the members %q do not answer: "+
		"start them, name their endpoints or remove them from that etcd, and repeat the command", slices.Sorted(maps.Values(silent))))
}
