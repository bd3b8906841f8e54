package simulation

import (
	"testing"
	"time"
)

// eachZoneLoss runs a test on shards of five with prompt links. The replicas are in the order of succession, the leader first.
func eachZoneLoss(t *testing.T, test func(w *world, replicas []*machine, seed uint64)) {
	for seed := range uint64(10) {
		w := newWorld(seed, nil)
		t.Cleanup(w.stop)
		w.network.latency = 2 * time.Millisecond
		w.leapBytes = 8 << 20 // the product's. With none, a new leader spends 120 ms on a leap over a few small entries
		w.start(5, 5)
		w.awaitRecovery()
		w.runFor(15 * time.Second) // until the first election's waits are forgotten
		var replicas []*machine
		for i := range 5 {
			replicas = append(replicas, w.machines[(int(w.leader().id)-1+i)%5])
		}
		test(w, replicas, seed)
	}
}

// A bare quorum can elect only its longest log. Here that is the last in turn.
func TestTheLongestLogDoesNotWaitForItsTurn(t *testing.T) {
	eachZoneLoss(t, func(w *world, replicas []*machine, seed uint64) {
		leader, last := replicas[0], replicas[4]
		for _, m := range replicas {
			m.syncTakes = 2 * time.Millisecond // the limit below leaves no room for the slowest disks' four syncs
		}
		leader.process.node.SetIdle(false) // as the write does
		w.runFor(w.network.latency)
		for _, m := range replicas[1:4] {
			w.network.sever(route{leader.id, m.id}, false)
		}
		behind := func(m *machine) bool { return m.process.node.Status().Last.Before(last.process.node.Status().Last) }
		w.runFor(w.network.latency)
		_, err := leader.process.node.Propose(nil)
		must(err)
		w.require(time.Second, "nothing was written", func() bool { return behind(replicas[1]) && behind(replicas[2]) })
		leader.paused++
		replicas[3].paused++
		if !w.runUntil(300*time.Millisecond, last.process.node.Serving) {
			t.Errorf("seed %d: no leader after 300 ms", seed)
		}
	})
}

// The burst of writes that have waited may lose a packet, which TCP sends again after 200 ms.
func TestANewLeaderOfABareQuorumOutlastsOneRetransmission(t *testing.T) {
	eachZoneLoss(t, func(w *world, replicas []*machine, seed uint64) {
		replicas[0].paused++
		replicas[3].paused++
		var elected *machine
		w.require(time.Second, "nobody was elected", func() bool {
			for _, m := range replicas[1:] {
				if m.process.node.Status().Leader == m.id {
					elected = m
				}
			}
			return elected != nil
		})
		follower, term := replicas[4], w.highestTerm()
		if follower == elected {
			follower = replicas[1]
		}
		w.after(240*time.Millisecond, w.network.sever(route{elected.id, follower.id}, true))
		if w.runFor(time.Second); w.highestTerm() != term || !elected.process.node.Serving() {
			t.Errorf("seed %d: the term went from %d to %d", seed, term, w.highestTerm())
		}
	})
}
