package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// An etcdLease is a lease in one target.
type etcdLease struct {
	in *etcd
	id int64
}

// A grant is made once in a run, unless its lease ends and is released.
type grant struct {
	ttl  int64 // the cluster's then
	make func() error
	stop func()    // ends the renewals
	from time.Time // a time from which etcd counts the whole TTL
}

// timers returns the shards that may time the lease of a key in holder, which may hold only a part.
func (s *shardSide) timers(holder *shard) []*shard {
	timers := []*shard{holder}
	for _, home := range s.cluster.Homes(holder.planned) {
		timers = append(timers, s.of[home])
	}
	return timers
}

// ownedLeases are the leases that each shard has granted or loaded, by the IDs that they are to have in etcd: see export_successors.go.
// Each OwnLease keeps the ID that its client knows.
type ownedLeases map[*shard]map[int64]shardapi.OwnLease

func (s *shardSide) ownedLeases(ctx context.Context, remnants []leaseparts.Remnant) (owned ownedLeases, err error) {
	owned = ownedLeases{}
	for _, each := range s.all {
		owned[each], err = each.ownLeases(ctx)
		if err != nil {
			return nil, err
		}
	}
	return owned, s.nameSuccessors(ctx, owned, remnants)
}

// standInTTL is for keys whose own lease has just ended, and whose deletions are on their way.
const standInTTL = 60

func (m *exporter) holdLease(ctx context.Context, use livecopy.LeaseUse) error {
	if err := m.holdSuccessor(ctx, use); err != nil {
		return err
	}
	var left pb.LeaseTimeToLiveResponse
	for _, s := range m.shards.timers(use.From.(*shard)) {
		if left.GrantedTTL == 0 {
			if err := s.ask(ctx, shardapi.OpMoveTimeToLive, &pb.LeaseTimeToLiveRequest{ID: use.ID}, &left); err != nil {
				return err
			}
		}
	}
	if left.GrantedTTL > 0 {
		_, err := m.grantOnce(ctx, etcdLease{use.To.(*etcd), use.ID}, left.GrantedTTL)
		return err
	}
	// Its TTL is not known, and its ID may come back. The keys are copied all the same, since a frozen shard may still have them, and they are counted.
	if _, err := m.grantOnce(ctx, etcdLease{use.To.(*etcd), m.standIn}, standInTTL); err != nil {
		return err
	}
	return livecopy.StandInError(m.standIn)
}

// grantOnce grants a lease its whole TTL, and renews it until the run ends or releases it. So it ends late
// by less than its TTL, as after any of etcd's own elections.
func (m *exporter) grantOnce(ctx context.Context, l etcdLease, ttl int64) (*grant, error) {
	renewing, stop := context.WithCancel(m.keepAlives)
	first, known := m.granted.LoadOrStore(l, &grant{ttl: ttl, from: time.Now(), stop: stop, make: sync.OnceValue(func() error {
		go l.keepAlive(renewing, ttl) // a member may pause after it has passed the grant on
		return l.grant(ctx, ttl)
	})})
	if known {
		stop()
	}
	return first.(*grant), first.(*grant).make()
}

// renew asks one member, and the next as well whenever a sixth of the TTL, or a second, brings no answer. A paused one would let the lease run out.
func (l etcdLease) renew(ctx context.Context, ttl int64) (*clientv3.LeaseKeepAliveResponse, error) {
	type answer struct {
		reply *clientv3.LeaseKeepAliveResponse
		err   error
	}
	patience := time.Duration(min(max(ttl, 1), 6)) * time.Second / 6
	return call(ctx, l.in, func(ctx context.Context) (*clientv3.LeaseKeepAliveResponse, error) {
		members := l.in.members
		answers := make(chan answer, len(members))
		for first, asked := rand.IntN(len(members)), 0; ; asked++ {
			go func() {
				reply, err := members[(first+asked)%len(members)].KeepAliveOnce(ctx, clientv3.LeaseID(l.id))
				answers <- answer{reply, err}
			}()
			var next <-chan time.Time
			if asked+1 < len(members) {
				next = time.After(patience)
			}
			select {
			case a := <-answers:
				return a.reply, a.err
			case <-next:
			}
		}
	})
}

// keepAlive renews a lease until ctx ends. clientv3's KeepAlive has one stream for all leases,
// whose requests etcd answers one after another, too slowly for thousands of short ones.
func (l etcdLease) keepAlive(ctx context.Context, ttl int64) {
	for left := ttl; pause.For(ctx, time.Duration(max(left, 1))*time.Second/3); {
		left = ttl
		if _, err := l.renew(ctx, ttl); err != nil && !errors.Is(err, rpctypes.ErrLeaseNotFound) { // its grant may be on its way
			left = 0 // so that it soon tries again
		}
	}
}

// grant replaces an earlier run's lease of that ID if it has another TTL. The keys that go with it have yet to be compared.
func (l etcdLease) grant(ctx context.Context, ttl int64) error {
	if err := l.in.grantLease(ctx, l.id, ttl); !errors.Is(err, rpctypes.ErrLeaseExist) {
		return err
	}
	old, err := l.renew(ctx, ttl)
	switch {
	case errors.Is(err, rpctypes.ErrLeaseNotFound): // it has just expired. A revoke with no answer would bar this etcd from later runs
	case err != nil || old.TTL == ttl:
		return err
	default:
		if err := l.in.revoke(ctx, l.id); err != nil {
			return err
		}
	}
	return l.in.grantLease(ctx, l.id, ttl)
}

// A shardLease is a lease with the shard that times it.
type shardLease struct {
	shardapi.OwnLease
	of *shard
}

// checkIsSame refuses another lease with l's ID, if there is one. An earlier release's import gave
// a lease of an override to each shard that has some of its keys, and those are one lease again.
func (l shardLease) checkIsSame(other shardLease) error {
	if other.of == nil || other.of == l.of || l.Loaded && other.Loaded && l.TTL == other.TTL {
		return nil
	}
	return fmt.Errorf("%v and %v each have a lease %x, and etcd would take the two for one: revoke one of them", other.of, l.of, l.ID)
}

// wantedLeases returns the lease that each ID must stand for in each target: in those that have its keys, or else in the main one.
// clash tells of an ID that would stand for two.
func (m *exporter) wantedLeases(ctx context.Context, remnants []leaseparts.Remnant) (wanted map[etcdLease]shardLease, clash, err error) {
	owned, err := m.shards.ownedLeases(ctx, remnants)
	if err != nil {
		return nil, nil, err
	}
	wanted, withKeys := map[etcdLease]shardLease{}, map[livecopy.LeaseUse]bool{}
	want := func(as etcdLease, l shardLease) {
		clash = cmp.Or(clash, l.checkIsSame(wanted[as]))
		l.Remaining = max(l.Remaining, wanted[as].Remaining)
		wanted[as] = l
	}
	for _, use := range append(m.Held(), m.successors.uses()...) {
		if m.attached.keys[etcdLease{use.To.(*etcd), use.ID}] == 0 { // they are gone, and may have been an earlier lease's
			continue
		}
		for _, s := range m.shards.timers(use.From.(*shard)) {
			if l, ok := owned[s][use.ID]; ok {
				withKeys[livecopy.LeaseUse{From: s, ID: use.ID}] = true
				want(etcdLease{use.To.(*etcd), use.ID}, shardLease{l, s})
				break
			}
			if _, ok := owned[s][successorOf(use.ID)]; ok {
				return nil, nil, fmt.Errorf("%v: the lease %x has become unrenewable since its keys were copied: repeat the command", s, use.ID)
			}
		}
	}
	for s, leases := range owned {
		for id, l := range leases {
			if !withKeys[livecopy.LeaseUse{From: s, ID: id}] {
				want(etcdLease{m.etcds.all[0], id}, shardLease{l, s})
			}
		}
	}
	return wanted, clash, nil
}

// prepareLeases waits until the extra time that an import gave its leases has passed, since etcd gives none more than its TTL.
// It then ends what is left of the leases that have ended in only some shards.
func (s *shardSide) prepareLeases(ctx context.Context, say func(string, ...any)) error {
	var extra time.Duration
	for _, each := range s.all {
		leases, err := each.ownLeases(ctx)
		if err != nil {
			return err
		}
		for _, l := range leases {
			extra = max(extra, min(l.Remaining-time.Duration(l.TTL)*time.Second, timeToMove))
		}
	}
	if extra > 0 {
		say("waiting %v, until no imported lease has more time left than its TTL. The cluster serves meanwhile", extra.Round(time.Second))
		pause.For(ctx, extra)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return livecopy.PruneLeases(ctx, s.cluster, s.stores()...)
}

// check does ahead of the freeze what settle would have to do in it.
func (m *exporter) check(ctx context.Context) error { return m.settleLeases(ctx, false) }

func (m *exporter) settle(ctx context.Context) error { return m.settleLeases(ctx, true) }

// remnants returns the leases of which a part has expired. A frozen shard cannot end a part whose
// ID has been granted again, and etcd would give its keys to the new lease, so that calls the cutover off.
func (s *shardSide) remnants(ctx context.Context, frozen bool) ([]leaseparts.Remnant, error) {
	remnants, err := livecopy.Remnants(ctx, s.stores()...)
	for _, r := range remnants {
		if r.Kind == shardapi.OpenPart && frozen {
			return nil, fmt.Errorf("shard %s still has a part of an earlier lease with the ID %x: repeat the command", r.Shard, r.ID)
		}
	}
	return remnants, err
}

func (m *exporter) leaveOutRemnants(wanted map[etcdLease]shardLease, remnants []leaseparts.Remnant) {
	for _, r := range remnants {
		for _, e := range m.etcds.all {
			if l, ok := wanted[etcdLease{e, r.ID}]; ok && l.of.Name == r.Shard {
				delete(wanted, etcdLease{e, r.ID})
			}
		}
	}
}

// clockSlack allows for the shards' clocks and etcd's running at different rates.
const clockSlack = time.Second

// settleLeases makes each lease outlast any renewal that the cluster has confirmed.
// It leaves alone those that do so already. First it refuses a cluster that must not move as it stands.
func (m *exporter) settleLeases(ctx context.Context, frozen bool) error {
	if err := m.shards.checkMovable(ctx); err != nil {
		return err
	}
	remnants, err := m.shards.remnants(ctx, frozen)
	if err != nil {
		return err
	}
	wanted, clash, err := m.wantedLeases(ctx, remnants)
	if err := cmp.Or(err, clash); err != nil {
		return err
	}
	read := time.Now()
	m.leaveOutRemnants(wanted, remnants)
	m.lasting = wanted
	err = each(ctx, slices.Collect(maps.Keys(wanted)), func(ctx context.Context, l etcdLease) error {
		ours := wanted[l]
		g, err := m.grantOnce(ctx, l, ours.TTL)
		switch {
		case err != nil:
			return err
		case g.ttl != ours.TTL:
			return fmt.Errorf("%v: the lease %x has another TTL than when its ID was copied: repeat the command", ours.of, l.id)
		case time.Duration(g.ttl)*time.Second-read.Sub(g.from) > ours.Remaining+clockSlack:
			return nil
		}
		g.from = time.Now()
		_, err = l.renew(ctx, g.ttl)
		return err
	})
	return errors.Join(err, m.checkLead(ctx, 0))
}

// dropEndedLeases also deletes the keys that a shard was about to delete, since their lease had ended in another.
func (m *exporter) dropEndedLeases(ctx context.Context) error {
	return each(ctx, m.etcds.all, func(ctx context.Context, e *etcd) error {
		if err := e.checkNoCallIsLost(ctx); err != nil {
			return err
		}
		listed, err := e.currentLeases(ctx)
		if err != nil {
			return err
		}
		var ended []int64
		for _, l := range listed {
			if _, lasts := m.lasting[etcdLease{e, int64(l.ID)}]; !lasts {
				ended = append(ended, int64(l.ID))
			}
		}
		return e.revoke(ctx, ended...)
	})
}
