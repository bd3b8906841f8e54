package wal

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Entries of term 2 past 10 were never committed, and must not come back among those of term 3.
func TestAGapIsFilledAmongAppendsTruncationsAndPowerCuts(t *testing.T) {
	const head, through = 10, 18
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed/2, 0))
		m, l := busyMachine(t)
		roster := []string{"", "the members"}[seed/2%2]
		must(t, l.Leap(head, through, 3, roster))
		filled, last := uint64(head), uint64(through)
		termAt := func(index uint64) uint64 { return min(2+index/(head+1), 3) }
		for range 40 {
			switch r.IntN(5) {
			case 0:
				appendEntries(t, l, 3, 1501)
				last++
			case 1:
				at := filled - r.Uint64N(3)
				must(t, l.SaveSnapshot(metaAt(at, termAt(at)), stateAt(at)))
				if must(t, l.Truncate(math.MaxUint64)); seed%2 == 1 {
					must(t, l.Repack())
				}
			case 2:
				m.reboot()
				l = m.open(t)
			default:
				if filled < through {
					filled++
					must(t, l.Fill(entriesMessage(filled, 3, 1501).GetEntries()))
				}
			}
			want := Gap{After: filled, AfterTerm: termAt(filled), Through: through, ThroughTerm: 3, Roster: roster}
			if filled == through {
				want = Gap{}
			}
			if end, _ := l.LastIndex(); l.Gap() != want || end != last || l.Standing().Lost {
				t.Fatalf("seed %d: the log ends at %d with %+v, want %d with %+v: %s", seed, end, l.Gap(), last, want, l.Standing().Why)
			}
			if slices.ContainsFunc(readEntries(t, l), func(e *raftpb.Entry) bool {
				return e.GetIndex() > head && !proto.Equal(e, entriesMessage(e.GetIndex(), 3, 1501).GetEntries()[0])
			}) {
				t.Fatalf("seed %d: an entry is not the one that was written", seed)
			}
		}
	}
}

func TestASecondLeapKeepsOnlyTheHeadAndTheRoster(t *testing.T) {
	m, l := busyMachine(t)
	must(t, l.Leap(10, 18, 3, "the members"))
	appendEntries(t, l, 3, 100, 100)
	must(t, l.Fill(entriesMessage(11, 3, 100).GetEntries()))
	if l.Leap(10, 30, 4, "") == nil || l.Leap(11, 18, 3, "") == nil {
		t.Error("it leaps from inside its head, or no further")
	}
	must(t, l.Leap(11, 19, 4, "")) // so entries 19 and 20 were never committed
	for range 2 {
		want := Gap{After: 11, AfterTerm: 3, Through: 19, ThroughTerm: 4, Roster: "the members"}
		if last, _ := l.LastIndex(); l.Gap() != want || last != 19 {
			t.Errorf("the log ends at %d with %+v", last, l.Gap())
		}
		m.reboot()
		l = m.open(t)
	}
}

func TestALogThatGivesUpWhatFollowsItsGapIsLost(t *testing.T) {
	for name, giveUp := range map[string]func(*Log) error{
		"dropped":  (*Log).DropAfterGap,
		"salvaged": func(l *Log) error { return l.Salvage(metaAt(10, 2), stateAt(10)) },
	} {
		m, l := busyMachine(t)
		must(t, l.Leap(10, 30, 3, "the members"))
		appendEntries(t, l, 3, 100)
		must(t, giveUp(l))
		l = m.open(t)
		if last, _ := l.LastIndex(); last != 10 || l.Gap() != (Gap{}) || !l.Standing().Lost || l.Standing().Proven {
			t.Errorf("%s: the log ends at %d, with %+v and %+v", name, last, l.Gap(), l.Standing())
		}
	}
}
