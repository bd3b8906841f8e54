package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

// A brief lease may run out in a fault. A lasting one ends only by Revoke, so a backup must hold it.
const briefTTL, lastingTTL = 4, 3600

// holders use TTL leases of the unified port with keys in several shards, and check each answer as it comes.
type holders struct {
	t        testing.TB
	client   *clientv3.Client
	prefixes []string // one in each shard
	stop     func()

	mu      sync.Mutex
	leases  []*heldLease
	answers map[string]int
}

// A heldLease is the record of one grant. Only its holder writes to it.
type heldLease struct {
	id                         clientv3.LeaseID
	name                       string
	ttl                        int64
	granted, revoking, revoked time.Time
	safeUntil                  time.Time            // by the last acknowledged grant or keep-alive
	keys                       map[string]time.Time // when each put was acknowledged, or zero if it never was
}

func (l *heldLease) mustLive() bool { return l.revoking.IsZero() && time.Now().Before(l.safeUntil) }

func (l *heldLease) renewed(sent time.Time) {
	l.safeUntil = sent.Add(time.Duration(l.ttl) * time.Second)
}

// by reports whether something has happened, and did so before the limit.
func by(limit, at time.Time) bool { return !at.IsZero() && at.Before(limit) }

func startHolders(t testing.TB, client *clientv3.Client, prefixes ...string) *holders {
	h := &holders{t: t, client: client, prefixes: prefixes, answers: map[string]int{}}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	h.stop = func() { cancel(); running.Wait() }
	t.Cleanup(h.stop)
	for holder := range 24 {
		running.Go(func() {
			dice := rand.New(rand.NewPCG(*seed, uint64(holder)))
			for n := 0; ctx.Err() == nil; n++ {
				l := &heldLease{name: fmt.Sprintf("%d-%d", holder, n), ttl: briefTTL, keys: map[string]time.Time{}}
				switch holder % 3 {
				case 1:
					l.ttl = lastingTTL
				case 2:
					l.id = clientv3.LeaseID(holder) // granted again and again
				}
				h.hold(l, dice)
			}
		})
	}
	return h
}

func (h *holders) hold(l *heldLease, dice *rand.Rand) {
	time.Sleep(20 * time.Millisecond)
	if l.id != 0 && !h.settle() || !h.grant(l) {
		return
	}
	for step := range 2 + dice.IntN(12) {
		time.Sleep(time.Duration(dice.IntN(150)) * time.Millisecond)
		switch dice.IntN(5) {
		case 0, 1:
			h.put(l, fmt.Sprintf("%s%s/%d", h.prefixes[dice.IntN(len(h.prefixes))], l.name, step))
		case 2:
			h.timeToLive(l)
		default:
			if l.ttl == briefTTL && dice.IntN(8) == 0 { // the keep-alive races the lease's end
				time.Sleep(time.Until(l.safeUntil) + time.Duration(dice.IntN(600)-300)*time.Millisecond)
			}
			h.keepAlive(l)
			h.readKeys(l)
		}
	}
	if l.ttl == briefTTL && dice.IntN(4) == 0 {
		time.Sleep(time.Until(l.safeUntil) - 200*time.Millisecond)
	} else {
		h.revoke(l, time.Duration(1+dice.IntN(60))*time.Millisecond)
	}
	h.readKeys(l)
}

// call makes one call about a lease, and counts how it ended.
func (h *holders) call(what string, l *heldLease, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(h.t.Context(), 3*time.Second)
	defer cancel()
	err, outcome := do(ctx), ""
	switch {
	case errors.Is(err, rpctypes.ErrLeaseNotFound):
		if outcome = " not found"; l.mustLive() {
			h.broken(l, "%s finds no lease", what)
		}
	case err != nil:
		outcome = " failed"
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.answers[what+outcome]++
	return err
}

func (h *holders) broken(l *heldLease, format string, args ...any) {
	h.t.Errorf("BROKEN at %s: lease %x (%s), safe for %v more: %s",
		time.Now().Format(time.StampMilli), l.id, l.name, time.Until(l.safeUntil), fmt.Sprintf(format, args...))
}

// settle reads each shard, so that no call that timed out can meet the next grant of its ID.
func (h *holders) settle() bool {
	return !slices.ContainsFunc(h.prefixes, func(prefix string) bool {
		_, err := h.has(&heldLease{}, prefix)
		return err != nil
	})
}

func (h *holders) grant(l *heldLease) bool {
	l.renewed(time.Now())
	return nil == h.call("grant", l, func(ctx context.Context) error {
		got, err := clientv3.RetryLeaseClient(h.client).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: int64(l.id), TTL: l.ttl})
		if err != nil {
			return err
		}
		l.id, l.granted = clientv3.LeaseID(got.ID), time.Now()
		h.mu.Lock()
		defer h.mu.Unlock()
		h.leases = append(h.leases, l)
		return nil
	})
}

func (h *holders) put(l *heldLease, key string) {
	l.keys[key] = time.Time{}
	if nil == h.call("put", l, func(ctx context.Context) error {
		_, err := h.client.Put(ctx, key, l.name, clientv3.WithLease(l.id))
		return err
	}) {
		l.keys[key] = time.Now()
	}
}

func (h *holders) keepAlive(l *heldLease) bool {
	sent := time.Now()
	return nil == h.call("keep-alive", l, func(ctx context.Context) error {
		_, err := h.client.KeepAliveOnce(ctx, l.id)
		if err == nil {
			l.renewed(sent)
		}
		return err
	})
}

func (h *holders) timeToLive(l *heldLease) {
	var got *clientv3.LeaseTimeToLiveResponse
	if nil != h.call("time to live", l, func(ctx context.Context) (err error) {
		got, err = h.client.TimeToLive(ctx, l.id, clientv3.WithAttachedKeys())
		return err
	}) {
		return
	}
	if l.mustLive() && got.TTL < int64(time.Until(l.safeUntil)/time.Second) {
		h.broken(l, "it has %d s to live", got.TTL)
	}
	unlisted := maps.Clone(l.keys)
	for _, key := range got.Keys {
		if _, own := unlisted[string(key)]; !own {
			h.broken(l, "it lists %s, which is another grant's or listed twice", key)
		}
		delete(unlisted, string(key))
	}
	for key, stored := range unlisted {
		if got.TTL >= 0 && !stored.IsZero() {
			h.broken(l, "it has %d s to live, and does not list %s", got.TTL, key)
		}
	}
}

// revoke gives up once after the given time, and then repeats the call until it is answered.
func (h *holders) revoke(l *heldLease, patience time.Duration) {
	for l.revoking = time.Now(); time.Since(l.revoking) < harness.Patience && h.t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
		err := h.call("revoke", l, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			_, err := h.client.Revoke(ctx, l.id)
			return err
		})
		gone := errors.Is(err, rpctypes.ErrLeaseNotFound)
		if err == nil || gone && time.Now().Before(l.safeUntil) { // the parts of a lease that expired may outlast it
			l.revoked = time.Now()
		}
		if patience = harness.Patience; err == nil || gone {
			return
		}
	}
}

func (h *holders) has(l *heldLease, key string) (found bool, err error) {
	err = h.call("get", l, func(ctx context.Context) error {
		got, err := h.client.Get(ctx, key)
		if found = err == nil && len(got.Kvs) > 0; found && got.Kvs[0].Lease != int64(l.id) {
			h.broken(l, "%s has the lease %x", key, got.Kvs[0].Lease)
		}
		return err
	})
	return found, err
}

func (h *holders) readKeys(l *heldLease) {
	for key, stored := range l.keys {
		switch found, err := h.has(l, key); {
		case found && !l.revoked.IsZero():
			h.broken(l, "%s outlives a Revoke", key)
		case err == nil && !found && !stored.IsZero() && l.mustLive():
			h.broken(l, "%s has gone early", key)
		}
	}
}

// finish ends the load, and requires that every key goes. The cluster must be up.
func (h *holders) finish() {
	h.stop()
	h.t.Log("holders of leases got", h.answers)
	for _, call := range []string{"put", "keep-alive", "time to live", "revoke", "get"} {
		if h.answers[call] == 0 {
			h.t.Errorf("no %s succeeded", call)
		}
	}
	ctx, cancel := context.WithTimeout(h.t.Context(), harness.Patience)
	defer cancel()
	for _, prefix := range h.prefixes {
		for left := (*clientv3.GetResponse)(nil); left == nil || left.Count > 0; time.Sleep(100 * time.Millisecond) {
			if got, err := h.client.Get(ctx, prefix, clientv3.WithPrefix()); err == nil {
				left = got
			} else if ctx.Err() != nil {
				h.t.Fatalf("BROKEN: keys under %s outlive their leases: %v", prefix, left)
			}
		}
	}
}

// lives reports whether a lease is whole. From then on its keys must last for the time that it has left.
func (h *holders) lives(l *heldLease) (alive bool) {
	sent := time.Now()
	_ = h.call("time to live", l, func(ctx context.Context) error { // a failure counts as a lease that is gone
		got, err := h.client.TimeToLive(ctx, l.id, clientv3.WithAttachedKeys())
		alive = err == nil && got.TTL >= 0
		if alive {
			l.safeUntil = sent.Add(time.Duration(got.TTL-1) * time.Second) // TTLs are rounded down
		}
		return err
	})
	return alive
}

// checkRestored compares the lasting leases with a cluster that was restored from a backup, taken between two times.
func (h *holders) checkRestored(client *clientv3.Client, began, ended time.Time) {
	restored := &holders{t: h.t, client: client, answers: map[string]int{}}
	for _, was := range h.leases {
		if was.ttl != lastingTTL || !by(ended, was.granted) {
			continue
		}
		l := &heldLease{id: was.id, name: was.name + ", restored", ttl: was.ttl, keys: maps.Clone(was.keys)}
		for key, stored := range l.keys {
			if !by(began, stored) {
				l.keys[key] = time.Time{}
			}
		}
		if restored.keepAlive(l) {
			restored.broken(l, "it was renewed across a restore")
		}
		alive := restored.lives(l)
		switch {
		case alive && by(began, was.revoked):
			restored.broken(l, "it was revoked before the backup, and is back")
		case alive:
			restored.readKeys(l)
			restored.timeToLive(l)
			restored.revoke(l, harness.Patience)
		case by(began, was.granted) && !by(ended, was.revoking):
			restored.broken(l, "it lived throughout the backup, and is gone")
		case by(began, was.revoked):
			l.revoked = was.revoked
		}
		restored.readKeys(l)
	}
	h.t.Log("after a restore they got", restored.answers)
}
