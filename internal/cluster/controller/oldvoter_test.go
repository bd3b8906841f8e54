package controller_test

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
)

// revise commits a revision, and lets every machine that runs hear of it.
func (w *world) revise() {
	w.t.Helper()
	w.run(15 * time.Second)
	leader, before := w.leader(), w.latest.Revision
	if leader == nil {
		w.t.Fatal("it has no leader")
	}
	next := leader.node.State().Next()
	next.Admitted = []uint64{w.rand.Uint64()}
	leader.node.Propose(next)
	if w.run(2 * time.Second); w.latest.Revision == before {
		w.t.Fatal("nothing was committed")
	}
}

// Two voters commit a revision and die. One comes back with an old disk that it trusts, and meets the third.
func TestAVoterThatMissedARevisionStillKnowsAnOldDisk(t *testing.T) {
	for _, how := range []string{"resumed from before a restart", "resumed from before two revisions", "vouched for"} {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t, 1, layout(3, "[default]"))
			w.revise()
			first, second, third := w.machines[0], w.machines[1], w.machines[2]
			old := first.disk
			if how == "resumed from before a restart" {
				first.kill()
				first.start(true)
				w.run(10 * time.Second)
			} else {
				w.revise()
				w.revise()
			}
			third.kill()
			w.revise()
			second.kill()
			first.kill()

			first.disk = old
			if first.start(how != "vouched for"); how == "vouched for" {
				first.node.Vouch()
			}
			third.start(true)
			if w.run(30 * time.Second); w.leader() != nil || first.node.Standing() == catalog.Seated {
				t.Fatal("the old disk votes")
			}
			second.start(true)
			w.revise()
		})
	}
}

func TestVotersThatRestartKeepTheirVotes(t *testing.T) {
	w := newWorld(t, 1, layout(3, "[default]"))
	w.revise()
	w.machines[2].kill()
	for range 20 {
		for _, m := range w.machines[:2] {
			m.kill()
			m.start(true)
			w.run(w.upTo(time.Second))
		}
	}
	w.revise()
}
