package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A stripedShard has one replica of each group, and the test is its network.
type stripedShard struct {
	*shard  // the ordering group
	stripes []*loneStripe
	epoch   uint64
	term    uint64 // the ordering group's
}

type loneStripe struct {
	*shard
	epoch      uint64          // also its term
	permit     shardapi.Permit // that its writes carry
	former     bool            // it reports as a build with exclusions did
	beforeSkip shardapi.Mark   // for such reports
	noter      *LeaseNoter     // or nil, if it forgets no lease
}

func newStripedShard(t *testing.T, stripes int) *stripedShard {
	s := &stripedShard{shard: &shard{TB: t, Store: NewOrder(shardapi.Edition{Stripes: stripes})}}
	t.Cleanup(func() { s.Close() })
	for i := range stripes {
		st := &loneStripe{shard: &shard{TB: t, Store: NewStripe(shardapi.Edition{}, i)}}
		t.Cleanup(func() { st.Close() })
		s.stripes = append(s.stripes, st)
	}
	return s
}

func nobodyWaits(uint64) (func(int, shardapi.Reply), func()) { return nil, func() {} }

func (st *loneStripe) commit(commands ...shardapi.Command) {
	st.Helper()
	var permit shardapi.Permit
	if len(commands) > 0 {
		permit = st.permit
	}
	p := st.Progress()
	if slices.ContainsFunc(p.unlogged, func(d shardapi.Directive) bool { return d.Kind == shardapi.SkipEntries }) {
		st.beforeSkip = p.Held
	}
	entry := entryOf(0, commands...)
	if st.noter != nil {
		entry = st.noter.Note(st.Store, entry, leasesNamedBy(commands))
	}
	if err := st.Hold(p.Held.Index+1, st.epoch+1, p.Wrap(entry, st.epoch, len(commands), permit), nobodyWaits); err != nil {
		st.Fatal(err)
	}
}

func (st *loneStripe) report() shardapi.Report {
	r := st.Progress().Report
	r.Unpermitted, r.BeforeSkip = st.former, st.beforeSkip
	return r
}

func (s *stripedShard) report(st *loneStripe) {
	s.Helper()
	reply := s.apply(shardapi.Command{Op: shardapi.OpReport, Body: st.report().Append(nil)})[0]
	if reply.Code == shardapi.ClaimWanted {
		claim := st.Claim()
		claim.Unpermitted = st.former
		reply = s.apply(shardapi.Command{Op: shardapi.OpReport, Body: claim.Append(nil)})[0]
	}
	if d, err := shardapi.ParseDirectives(reply.Body); err == nil {
		if err := st.Learn(d, nobodyWaits); err != nil {
			s.Fatal(err)
		}
	}
}

func (s *stripedShard) write(stripe int, key string, lease int64) {
	s.stripes[stripe].commit(putCommand(key, nil, lease))
	s.report(s.stripes[stripe])
}

// settle has some stripes, or all, hear and log what they have missed.
func (s *stripedShard) settle(stripes ...*loneStripe) {
	if stripes == nil {
		stripes = s.stripes
	}
	for range 3 {
		for _, st := range stripes {
			st.commit()
			s.report(st)
			s.restore(s.disk())
		}
	}
}

// elect begins a term of the ordering group.
func (s *stripedShard) elect() {
	s.term++
	s.SetTerm(s.term)
}

func (s *stripedShard) restore(disk []byte) {
	s.shard.restore(disk)
	s.SetTerm(s.term)
}

func (s *shard) disk() []byte { return s.save(s.Snapshot()) }

func (s *stripedShard) recoverStripe(st *loneStripe, disk []byte) {
	s.epoch++
	st.restore(disk)
	st.epoch = s.epoch
}

func (s *stripedShard) recoverOrder(disk []byte) {
	s.epoch++
	for _, st := range s.stripes {
		st.epoch = s.epoch
	}
	s.restore(disk)
	s.elect()
	s.do(shardapi.OpNewEpoch, codec.AppendUint(nil, s.epoch), shardapi.OK)
}

func (s *stripedShard) revoke(id int64) {
	s.do(shardapi.OpLeaseRevoke, encode(&pb.LeaseRevokeRequest{ID: id}), shardapi.OK)
}

func (s *stripedShard) deleteAll() {
	s.do(shardapi.OpDeleteAcross, encode(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("z")}), shardapi.OK)
}

func (s *stripedShard) contents() string {
	var all []string
	for _, st := range s.stripes {
		_, kvs := st.page(shardapi.OpRange, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z")})
		for _, kv := range kvs {
			all = append(all, string(kv.Key))
		}
		forgotten := func(l shardapi.LeaseTTL) bool {
			return st.noter != nil && !st.leases.exists(l.ID) && st.Progress().Horizon.Keeper(l.ID) != st.stripe.number
		}
		if !slices.Equal(st.leases.told(), slices.DeleteFunc(s.leases.told(), forgotten)) {
			s.Errorf("a stripe has the leases %v, and its ordering group %v", st.leases.told(), s.leases.told())
		}
	}
	var leases []struct{ id, ttl int64 }
	for _, l := range s.leases.told() {
		leases = append(leases, struct{ id, ttl int64 }{l.ID, l.TTL})
	}
	return fmt.Sprint(strings.Join(all, " "), leases)
}

func TestRecoveryKeepsWhatAnyGroupHolds(t *testing.T) {
	copied := shardapi.LeasePart{ID: 2, Number: 9}.Append(nil)
	for name, c := range map[string]struct {
		play func(s *stripedShard)
		want string
	}{
		"later grants": {want: "own copied[{1 60} {2 0}]", play: func(s *stripedShard) {
			old := s.disk()
			s.grant(1, 60, shardapi.OK)
			s.write(0, "own", 1)
			s.do(shardapi.OpLeaseAdopt, copied, shardapi.OK)
			s.write(1, "copied", 2)
			s.recoverOrder(old)
		}},
		"a copy that its lender ends afterwards": {want: "[]", play: func(s *stripedShard) {
			old := s.disk()
			s.do(shardapi.OpLeaseAdopt, copied, shardapi.OK)
			s.write(1, "copied", 2)
			s.recoverOrder(old)
			s.settle()
			s.do(shardapi.OpLeaseEndCopy, copied, shardapi.OK)
		}},
		"ends that one stripe has heard of": {want: "[]", play: func(s *stripedShard) {
			s.grant(1, 60, shardapi.OK)
			old := s.disk()
			s.grant(2, 60, shardapi.OK)
			s.write(0, "early", 1)
			s.write(0, "late", 2)
			s.revoke(1)
			s.revoke(2)
			s.settle(s.stripes[1])
			s.recoverOrder(old)
		}},
		"an ID that is granted again": {want: "second[{1 60}]", play: func(s *stripedShard) {
			s.grant(1, 60, shardapi.OK)
			old := s.disk()
			s.revoke(1)
			s.settle()
			s.grant(1, 60, shardapi.OK)
			s.write(1, "second", 1)
			s.recoverOrder(old)
		}},
		"an end that no stripe has heard of": {want: "[]", play: func(s *stripedShard) {
			s.grant(1, 60, shardapi.OK)
			s.write(0, "key", 1)
			s.revoke(1)
			s.recoverOrder(s.disk())
		}},
		"a log from before the first report": {want: "a b[{1 60}]", play: func(s *stripedShard) {
			s.grant(1, 60, shardapi.OK)
			s.write(0, "a", 1)
			s.write(1, "b", 1)
			s.recoverOrder((&shard{TB: s.TB, Store: NewOrder(shardapi.Edition{Stripes: 2})}).disk())
		}},
		"a range delete between a stripe's writes": {want: "after[]", play: func(s *stripedShard) {
			st := s.stripes[0]
			s.write(0, "ran", 0)
			st.commit(putCommand("before", nil, 0))
			st.commit(putCommand("held", nil, 0))
			s.do(shardapi.OpReport, st.Progress().Append(nil), shardapi.OK)
			s.deleteAll()
			st.commit(putCommand("after", nil, 0))
			s.recoverStripe(st, st.disk())
		}},
		"a range delete after what only lost replicas had": {want: "new[]", play: func(s *stripedShard) {
			st := s.stripes[0]
			st.commit(putCommand("held", nil, 0))
			old := st.disk()
			s.write(0, "lost", 0)
			s.settle()
			s.deleteAll()
			s.recoverStripe(st, old)
			st.commit(putCommand("new", nil, 0))
		}},
		"a range delete that one stripe has heard of": {want: "later[]", play: func(s *stripedShard) {
			old := s.disk()
			s.write(0, "a", 0)
			s.write(1, "b", 0)
			s.deleteAll()
			s.write(1, "later", 0)
			s.recoverOrder(old)
		}},
		"the end of an ID's first grant": {want: "[{1 30}]", play: func(s *stripedShard) {
			s.grant(1, 60, shardapi.OK)
			s.write(0, "first", 1)
			s.revoke(1)
			s.grant(1, 30, shardapi.OK)
			s.recoverStripe(s.stripes[0], s.stripes[0].disk())
		}},
	} {
		for _, newShard := range []func(*testing.T, int) *stripedShard{newStripedShard, newForgetfulShard} {
			t.Run(name, func(t *testing.T) {
				s := newShard(t, 2)
				s.settle()
				c.play(s)
				s.settle()
				if got := s.contents(); got != c.want {
					t.Errorf("the shard has %s, want %s", got, c.want)
				}
			})
		}
	}
}

func TestNoLeaseIsCalledUnknownUntilEveryStripeIsHeard(t *testing.T) {
	s := newStripedShard(t, 2)
	s.settle()
	old, body := s.disk(), encode(&pb.LeaseKeepAliveRequest{ID: 1})
	s.grant(1, 60, shardapi.OK)
	s.settle(s.stripes[1])
	s.recoverOrder(old)
	s.settle(s.stripes[0])
	s.expect(s.Read(shardapi.OpLeaseTimeToLive, body, nil), shardapi.Resend)
	keepAlive := &shardapi.Command{Op: shardapi.OpLeaseKeepAlive, Body: body}
	if !s.MayLackLease(keepAlive) {
		t.Error("a keep-alive would be told that its lease has ended")
	}
	if s.settle(); s.MayLackLease(keepAlive) || !s.leases.exists(1) {
		t.Error("the lease is not back")
	}
}

// A restore begins at the revision of its second, so a recovery must not run ahead of that.
func TestRejoiningStripesStayInTheirEpoch(t *testing.T) {
	s := newStripedShard(t, 5)
	s.settle()
	s.recoverOrder(s.disk())
	s.settle()
	for _, st := range s.stripes {
		before := s.Stats().Revision
		st.epoch = 2
		if s.settle(); s.Stats().CompactRevision <= before+1 {
			t.Errorf("a watch from revision %d would not be told to list again", before+1)
		}
	}
	if revision := s.Stats().Revision; revision >= 3<<epochShift {
		t.Errorf("epoch 2 has reached revision %d", revision)
	}
}

func TestAnEarlierBuildsRejoinReplaysAsItRan(t *testing.T) {
	s := newStripedShard(t, 1)
	s.settle()
	r := s.stripes[0].Progress().Report
	r.Epoch, r.Unclaimed = 1, true
	if reply := s.do(shardapi.OpReport, r.Append(nil), shardapi.OK); reply.Revision != 1+1<<epochShift {
		t.Errorf("it led to revision %d", reply.Revision)
	}
}
