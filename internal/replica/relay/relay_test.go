package relay

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const ms = time.Millisecond

// A leader sends each entry to its followers in the order of their IDs, as Raft does.
type leader struct {
	Planner
	followers  []uint64
	term, last uint64
	now        time.Duration
	down       uint64
}

func newLeader(followers ...uint64) *leader { return &leader{followers: followers, term: 1} }

func appendTo(to, term, after uint64, sizes ...int) *raftpb.Message {
	m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: &to, Term: &term, LogTerm: &term, Index: &after, Commit: &after}
	for i, size := range sizes {
		m.Entries = append(m.Entries, &raftpb.Entry{Term: &term, Index: new(after + uint64(i) + 1), Data: make([]byte, size)})
	}
	return m
}

// send appends entries of these sizes, and checks through whom each follower gets them.
func (l *leader) send(t *testing.T, sizes []int, via ...uint64) {
	t.Helper()
	for i, to := range l.followers {
		if got := l.Route(appendTo(to, l.term, l.last, sizes...), l.now, func(id uint64) bool { return id != l.down }); got != via[i] {
			t.Fatalf("at %v, the append after %d went to %d through %d, want %d", l.now, l.last, to, got, via[i])
		}
	}
	l.last += uint64(len(sizes))
}

func (l *leader) hear(after time.Duration, from ...uint64) {
	l.now += after
	for _, id := range from {
		l.Heard(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &id, Term: &l.term, Index: new(l.last)}, l.now)
	}
}

var large, small = []int{leastBytes}, []int{100}

func TestOnlyLargeAppendsAndThoseThatFollowThemAreRelayed(t *testing.T) {
	l := newLeader(2, 3)
	l.send(t, small, 0, 0)
	l.send(t, large, 0, 2)
	l.send(t, small, 0, 2)
	l.send(t, nil, 0, 2)
	l.hear(ms, 2, 3)
	l.send(t, nil, 0, 0)
	l.now += time.Hour
	l.send(t, small, 0, 0)
	l.send(t, large, 0, 2)
}

func TestNoFollowerSendsAnAppendTwice(t *testing.T) {
	newLeader(2, 3, 4, 5).send(t, large, 0, 2, 0, 4)
}

func TestTheFollowerThatIsAheadRelaysToOneThatCatchesUp(t *testing.T) {
	l := newLeader(2, 3)
	for _, step := range []struct{ to, after, via uint64 }{
		{2, 3, 0},
		{3, 7, 0}, // 2 lacks it
		{2, 4, 3},
		{2, 7, 3},
		{2, 8, 3}, // 3 is about to get it
		{3, 8, 0},
		{2, 10, 0}, // 3 has fallen behind
		{3, 9, 2},
	} {
		if via := l.Route(appendTo(step.to, 1, step.after, leastBytes), 0, func(uint64) bool { return true }); via != step.via {
			t.Fatalf("%+v went through %d", step, via)
		}
	}
}

func TestALateFollowerEndsRelayingUntilItIsOnTime(t *testing.T) {
	for _, late := range []uint64{2, 3} {
		l := newLeader(2, 3)
		l.send(t, large, 0, 2)
		for range 3 * lateFor / (2 * lateAfter) {
			l.hear(2*lateAfter, 2+3-late)
			if l.now == 2*lateAfter {
				l.send(t, nil, 0, 0) // as after a heartbeat, by which Raft finds what was lost
			}
			l.send(t, large, 0, 0)
			l.hear(0, 2+3-late)
		}
		for until := l.now + lateFor; l.now < until-10*ms; {
			l.hear(10*ms, 2, 3)
			l.send(t, large, 0, 0)
		}
		l.hear(20*ms, 2, 3)
		l.send(t, large, 0, 2)
	}
}

func TestAFollowerWithoutAConnectionDoesNotRelay(t *testing.T) {
	l := newLeader(2, 3)
	l.send(t, large, 0, 2)
	l.down = 2
	l.send(t, nil, 0, 0)
}

func TestOnlyTheEntriesThatWereMeantAreFilledIn(t *testing.T) {
	meant := appendTo(3, 5, 10, 1, 2)
	for _, try := range []struct {
		own  *raftpb.Message
		want bool
	}{
		{appendTo(2, 5, 10, 1, 2), true},
		{appendTo(2, 4, 10, 1, 2), false},
		{appendTo(2, 5, 11, 1, 2), false},
		{appendTo(2, 5, 10, 1), false},
	} {
		m := Strip(meant)
		if DataBytes(m) > 0 || Fill(m, try.own.GetEntries()) != try.want || try.want && !proto.Equal(m, meant) {
			t.Errorf("with %v it became %v", try.own, m)
		}
	}
}
