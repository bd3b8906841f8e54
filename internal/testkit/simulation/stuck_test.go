package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
)

// In each of these the leader's heartbeats are answered as ever.
func TestALeaderThatCommitsNothingIsReplaced(t *testing.T) {
	losesAppends := func(m consensus.Message) bool { return m.Raft.GetType() == raftpb.MsgApp }
	for name, wedge := range map[string]func(w *world, leader *machine){
		"its appends are lost": func(_ *world, leader *machine) { leader.loses = losesAppends },
		"it proposes nothing":  func(_ *world, leader *machine) { leader.process.planned = true },
		"only this term's appends are lost, and it has a bare quorum": func(w *world, leader *machine) {
			term := leader.process.node.Term()
			leader.loses = func(m consensus.Message) bool { return losesAppends(m) && m.Raft.GetTerm() == term }
			for i := range w.minority() {
				w.machines[(int(leader.id)+i)%len(w.machines)].kill()
			}
		},
	} {
		eachShard(t, func(w *world, seed uint64) {
			w.require(time.Second, "a proposal is always under way", func() bool { return !w.leader().process.planned })
			wedge(w, w.leader())
			w.runFor(100 * time.Millisecond)
			if !w.runUntil(5*time.Second, w.writesSince(w.now)) {
				t.Errorf("%s, seed %d: no write succeeds", name, seed)
			}
		})
	}
}

func TestAStallOfEveryDiskMovesNothing(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		term := w.highestTerm()
		for _, m := range w.machines {
			m.diskStalled++
			w.after(5*time.Second, func() { m.diskStalled-- })
		}
		if w.runFor(7 * time.Second); w.highestTerm() != term {
			t.Errorf("seed %d: the term went from %d to %d", seed, term, w.highestTerm())
		}
	})
}

func TestALeaderWhoseDiskIsStuckHandsOverInAboutASecond(t *testing.T) {
	eachBusyShard(t, func(w *world, stuck *machine, seed uint64) {
		stuck.diskStalled++
		if !w.runUntil(1200*time.Millisecond, func() bool { return w.leader() != nil && w.leader() != stuck }) {
			t.Errorf("seed %d: it still leads", seed)
		}
	})
}
