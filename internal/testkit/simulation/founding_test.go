package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// The disk's copy is from before its founder drew a token. So that one draws another, and the third founder follows it
// to a new history, since it has yet to hear that the second has begun to lead in the old one. About one seed in ten has that timing.
func TestAnOldDiskAtTheFirstElectionDoesNotStopAGroup(t *testing.T) {
	var broken error
	for seed := range uint64(200) {
		w := newWorld(seed, nil)
		t.Cleanup(w.stop)
		w.start(3, 3)
		asFounded := map[*machine]*disk.Mem{}
		for _, m := range w.machines {
			asFounded[m] = m.disk.Clone()
		}
		var first *machine
		w.require(recoveryLimit, "nobody is elected", func() bool {
			for _, m := range w.machines {
				if m.process != nil && m.process.node.Status().Leader == m.id {
					first = m
				}
			}
			return first != nil
		})
		for _, m := range w.machines {
			w.after(300*time.Millisecond, w.network.sever(route{first.id, m.id}, false))
		}
		old := w.machines[first.id%3]
		old.cutPower()
		old.amnesiac = true
		old.mount(asFounded[old])
		old.forgetFiles()
		old.startAfter(0)
		if !w.runUntil(5*time.Second, w.writesSince(w.now)) {
			broken = fmt.Errorf("seed %d: no write succeeds: %s", seed, first.process.node.Status().Waiting)
			if !strings.Contains(broken.Error(), "2 of 3 replicas have lost data") {
				t.Errorf("that is not the known bug: %v", broken)
			}
		}
	}
	knownbug.Shows(t, "a new group stays down if a disk goes back to an old copy during its first election", broken)
}
