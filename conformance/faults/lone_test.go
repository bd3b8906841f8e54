package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

// A quiet stage has no load, so each call is alone at its router and the shard is idle between them.
type quiet struct {
	*stage
	stale, fresh *clientv3.Client // of the first router, which the faults mislead, and of the second
	key          string
	lease        clientv3.LeaseID // alive until the shard moves on
	revision     int64            // of the last acknowledged write
}

func newQuiet(t *testing.T, l layout) *quiet {
	if l.long && !*long {
		t.Skip("runs with -long")
	}
	t.Parallel()
	l.proxied, l.aloof = true, true
	s := newStage(t, l)
	if s.load.Abandon(); s.shard == "events" {
		s.stopFlood()
	}
	ports := s.Endpoints(s.shard)
	return &quiet{stage: s, stale: s.Dial(nil, ports[0]), fresh: s.Dial(nil, ports[1]), key: "/registry/" + s.shard + "/lone/key"}
}

// insist repeats a call until it succeeds.
func (q *quiet) insist(what string, call func(context.Context) error) {
	q.t.Helper()
	q.eventually(what, func() bool {
		ctx, cancel := context.WithTimeout(q.t.Context(), 5*time.Second)
		defer cancel()
		return call(ctx) == nil
	})
}

func (q *quiet) write(ctx context.Context) error {
	put, err := q.fresh.Put(ctx, q.key, "x")
	if err == nil {
		q.revision = put.Header.Revision
	}
	return err
}

// settle leaves a new lease and a write that the first router has seen.
func (q *quiet) settle() {
	q.WaitReady()
	q.insist("a lease is granted", func(ctx context.Context) error {
		granted, err := q.fresh.Grant(ctx, 600)
		if err == nil {
			q.lease = granted.ID
		}
		return err
	})
	q.insist("a write is acknowledged", q.write)
	q.insist("the first router reads", func(ctx context.Context) error { _, err := q.stale.Get(ctx, q.key); return err })
}

// moveOn revokes the lease and writes, through the second router.
func (q *quiet) moveOn() {
	q.insist("the lease is revoked", func(ctx context.Context) error {
		if _, err := q.fresh.Revoke(ctx, q.lease); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return err
		}
		return nil
	})
	q.insist("the majority acknowledges a write", q.write)
}

// A question is a call to the first router. It reports whether the answer is from before moveOn.
type question func(ctx context.Context, q *quiet) (old bool, err error)

var questions = map[string]question{
	"get": func(ctx context.Context, q *quiet) (bool, error) {
		got, err := q.stale.Get(ctx, q.key)
		return err == nil && got.Kvs[0].ModRevision < q.revision, err
	},
	"list": func(ctx context.Context, q *quiet) (bool, error) {
		got, err := q.stale.Get(ctx, q.key, clientv3.WithPrefix())
		return err == nil && got.Kvs[0].ModRevision < q.revision, err
	},
	"compare": func(ctx context.Context, q *quiet) (bool, error) {
		got, err := q.stale.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(q.key), "<", q.revision)).Commit()
		return err == nil && got.Succeeded, err
	},
	"watch": func(ctx context.Context, q *quiet) (bool, error) {
		created := <-q.stale.Watch(ctx, q.key, clientv3.WithCreatedNotify())
		return created.Created && created.Header.Revision < q.revision, errors.Join(created.Err(), ctx.Err())
	},
	"time to live": func(ctx context.Context, q *quiet) (bool, error) {
		got, err := q.stale.TimeToLive(ctx, q.lease)
		return err == nil && got.TTL >= 0, err
	},
	"keep-alive": func(ctx context.Context, q *quiet) (bool, error) {
		_, err := q.stale.KeepAliveOnce(ctx, q.lease)
		return err == nil, err
	},
}

// ask judges the answer to a question, if one comes in time.
func (q *quiet) ask(trap, name string, limit time.Duration) {
	ctx, cancel := context.WithTimeout(q.t.Context(), limit)
	defer cancel()
	if old, _ := questions[name](ctx, q); old { // it may fail
		q.t.Errorf("BROKEN: %s: a lone %s is answered from before revision %d", trap, name, q.revision)
	}
}

// interrogate lets the sleepers wake to one question. An old leader soon resigns, and
// questions that wait for it would no longer be few, so the others are brief and come in turn.
func (q *quiet) interrogate(trap string, wake func()) {
	names := slices.Sorted(maps.Keys(questions))
	var patient sync.WaitGroup
	first := names[q.dice.IntN(len(names))]
	patient.Go(func() { q.ask(trap, first, 500*time.Millisecond) })
	time.Sleep(20 * time.Millisecond)
	wake()
	for n, until := 0, time.Now().Add(400*time.Millisecond); time.Now().Before(until); n++ {
		q.ask(trap, names[n%len(names)], 15*time.Millisecond)
	}
	patient.Wait()
}

// A trap replaces the leader behind the first router's back. It returns what wakes those who slept through that.
type trap struct {
	name string
	set  func(q *quiet) (wake func())
}

// sleepThrough pauses the leader and as many followers as can be spared, and cuts them off with the first router.
func (q *quiet) sleepThrough(cast []string) (minority []string, wake func()) {
	sleepers := cast[:q.replicas/2]
	minority = append(slices.Clone(sleepers), q.routers[0])
	q.signal(syscall.SIGSTOP, sleepers...)
	q.separate(minority, without(q.everyone(), minority...))
	q.moveOn()
	return minority, func() { q.signal(syscall.SIGCONT, sleepers...) }
}

// handOverUnheard has the leader hand over, and hear nothing of what follows. That is far
// quicker than an election by timeout, so the old leader goes on believing for a while.
//
// A leader leaves it to the router to ask the followers only while it recalls no router. For that, the first router
// must not have written for a second, and the second must have missed a recall.
func (q *quiet) handOverUnheard(routerHearsFollowers, recallsNobody bool) (wake func()) {
	if recallsNobody {
		time.Sleep(1200 * time.Millisecond)
	}
	cast := q.cast()
	deaf, successor := slices.Clone(cast[:q.replicas/2]), cast[q.replicas-1]
	q.insist("a write is acknowledged", q.write) // so that no probe is due
	if recallsNobody {
		q.drop(q.routers[1:], deaf)
		q.insist("the first router reads", func(ctx context.Context) error { _, err := q.stale.Get(ctx, q.key); return err })
	}
	q.drop(cast[len(deaf):], deaf)
	q.drop([]string{successor}, q.routers[:1])
	q.drop(q.routers[1:], deaf)
	if !routerHearsFollowers {
		q.drop(cast[len(deaf):], q.routers[:1])
	}
	q.Spawn(q.Executable, "move-leader", successor, "--dir", q.Dir)
	q.moveOn()
	return func() {}
}

var traps = []trap{
	{"a handover goes unheard", func(q *quiet) func() { return q.handOverUnheard(false, false) }},
	{"a handover is heard of by followers alone", func(q *quiet) func() { return q.handOverUnheard(true, false) }},
	{"a handover goes unheard, and no router is recalled", func(q *quiet) func() { return q.handOverUnheard(false, true) }},
	{"a handover is heard of by followers alone, and no router is recalled", func(q *quiet) func() { return q.handOverUnheard(true, true) }},
	{"the minority sleeps", func(q *quiet) func() {
		_, wake := q.sleepThrough(q.cast())
		return wake
	}},
	{"an idle minority is cut off", func(q *quiet) func() {
		minority := append(q.cast()[:q.replicas/2], q.routers[0])
		time.Sleep(1200 * time.Millisecond)
		q.separate(minority, without(q.everyone(), minority...))
		q.moveOn()
		return func() {}
	}},
	{"the router sleeps too", func(q *quiet) func() {
		cast := q.cast()
		q.signal(syscall.SIGSTOP, q.routers[0])
		_, wake := q.sleepThrough(cast)
		return func() { wake(); q.signal(syscall.SIGCONT, q.routers[0]) }
	}},
	{"the router reaches all but the new leader", func(q *quiet) func() {
		_, wake := q.sleepThrough(q.cast())
		others := without(q.members, q.leader())
		q.connect(q.routers, others)
		q.connect(others, q.routers)
		return wake
	}},
	{"answers to earlier reads come late", func(q *quiet) func() {
		cast := q.cast()
		q.drop(cast[1:], q.routers[:1])
		for range 3 {
			q.insist("the first router reads", func(ctx context.Context) error { _, err := q.stale.Get(ctx, q.key); return err })
		}
		_, wake := q.sleepThrough(cast)
		return func() { wake(); q.connect(cast[1:], q.routers[:1]) }
	}},
	{"a voter forgets the election", func(q *quiet) func() {
		forgetful := without(q.members, q.leader())[q.replicas-2]
		spoil := oldDisk.prepare(q.stage, forgetful)
		q.settle()
		cast := append(without(q.cast(), forgetful), forgetful)
		minority, wake := q.sleepThrough(cast)
		q.kill(forgetful)
		spoil()
		q.reboot(forgetful)
		q.separate([]string{forgetful}, without(q.everyone(), minority...))
		q.start(forgetful)
		q.connect(minority, []string{forgetful})
		q.connect([]string{forgetful}, minority)
		return wake
	}},
}

func TestLoneCallsMeetADeposedLeader(t *testing.T) {
	t.Parallel()
	for name, l := range map[string]layout{"three": {}, "five": {replicas: 5, long: true}, "bulk": {shard: "events", long: true}} {
		t.Run(name, func(t *testing.T) {
			q := newQuiet(t, l)
			for _, trap := range slices.Repeat(traps, *rounds) {
				q.settle()
				q.interrogate(trap.name, trap.set(q))
				q.interrogate(trap.name+", and is healed", q.heal)
			}
		})
	}
}

// An idle shard beats slowly. It must keep its leader, end leases, and still fail over without an error.
func TestIdleShard(t *testing.T) {
	t.Parallel()
	for name, l := range map[string]layout{"three": {long: true}, "five": {replicas: 5, long: true}, "bulk": {shard: "events", long: true}} {
		t.Run(name, func(t *testing.T) {
			q := newQuiet(t, l)
			q.settle()
			term := q.replica(q.leader()).Term
			q.awaitExpiry(5 * time.Second)
			if now := q.replica(q.leader()).Term; now != term {
				t.Errorf("with no fault, the term went from %d to %d", term, now)
			}
			for _, m := range slices.Repeat(mishaps, *rounds) {
				q.settle()
				leader := q.leader()
				time.Sleep(1500*time.Millisecond + time.Duration(q.dice.IntN(400))*time.Millisecond)
				mend, struck := m.begin(q.stage, leader), time.Now()
				if err := q.write(t.Context()); err != nil {
					t.Errorf("the first write after an idle leader is %s: %v", m.name, err)
				}
				t.Logf("an idle leader is %s: the first write took %v", m.name, time.Since(struck).Round(time.Millisecond))
				q.moveOn()
				q.interrogate(m.name, mend)
			}
		})
	}
}

func (q *quiet) awaitExpiry(ttl time.Duration) {
	ctx, cancel := context.WithTimeout(q.t.Context(), harness.Patience)
	defer cancel()
	key, sent := fmt.Sprint(q.key, "-leased"), time.Now()
	granted, err := q.fresh.Grant(ctx, int64(ttl.Seconds()))
	q.must(err)
	put, err := q.fresh.Put(ctx, key, "", clientv3.WithLease(granted.ID))
	q.must(err)
	gone := <-q.stale.Watch(ctx, key, clientv3.WithRev(put.Header.Revision+1))
	if lived := time.Since(sent); len(gone.Events) != 1 || lived < ttl {
		q.t.Errorf("a lease of %v on an idle shard: %v after %v", ttl, gone.Events, lived)
	} else {
		q.t.Logf("a lease on an idle shard ended %v late", lived-ttl)
	}
}
