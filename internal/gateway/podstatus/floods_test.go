package podstatus

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func forSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// The apiservers of these tests take 143 statuses a second. Twelve pods on each node that crash every 2.5 s offer ten times as many.
const (
	modelNodes, modelCores = 100, 2
	badPods, crashPeriod   = 12 * modelNodes, 2500 * time.Millisecond
)

func (m *model) busy(during func()) float64 {
	began, worked := m.now, m.worked
	during()
	return float64(m.worked-worked) / float64(m.now-began) / float64(len(m.cores))
}

// playRollout returns how long the undo took.
func (m *model) playRollout() time.Duration {
	m.live()
	bad := m.deploy("shop", "bad", badPods, func(p *modelPod) { p.crashEvery(crashPeriod) })
	m.run(30 * time.Second)
	began := m.now
	m.control(badPods, deleteCost, func(number int) { bad[number].delete() })
	m.runUntilStored(slices.Concat(bad, m.deploy("shop", "good", badPods, (*modelPod).becomeReady)))
	return (m.now - began).Round(time.Second / 10)
}

func TestABadRolloutAndItsUndoDelayNoOtherWorkload(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		m, plain := newModel(seed, modelNodes, modelCores), newModel(seed, modelNodes, modelCores)
		plain.forward = true
		undo, plainUndo := m.playRollout(), plain.playRollout()
		t.Logf("p99 of readiness %v and of starts %v, undone in %v. With all forwarded: %v, %v and %v",
			m.p99("apps"), m.p99("quiet"), undo, plain.p99("apps"), plain.p99("quiet"), plainUndo)
		if max(m.p99("apps"), m.p99("quiet")) > 1500*time.Millisecond || m.refused["apps"]+m.refused["quiet"] > 0 || undo > plainUndo {
			t.Errorf("that is too slow. The refusals were %v", m.refused)
		}
	})
}

// A tenth of the nodes have pods that crash ten times as often, and so try far more often.
func TestCrashingPodsTakeFairTurnsAndAreSoonRightAfterAFlood(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		m := newModel(seed, modelNodes, modelCores)
		var pods []*modelPod
		for i := range 2 * badPods {
			p, period := m.nodes[i*modelNodes/2/badPods].add("shop", "bad", unready), 10*crashPeriod
			if i < 2*badPods/10 {
				period = crashPeriod
			}
			p.crashEvery(period)
			pods = append(pods, p)
		}
		m.run(time.Minute)
		for _, p := range pods {
			p.patches = 0
		}
		used := m.busy(func() { m.run(2 * time.Minute) })
		var turns []int
		for _, p := range pods {
			turns = append(turns, p.patches)
			p.stopChanging()
		}
		eager, others, right := mean(turns[:len(turns)/10]), mean(turns[len(turns)/10:]), m.runUntilStored(pods)
		t.Logf("eager pods had %.1f turns and others %.1f, at least %d. The apiservers were %.0f%% used, and all were right %v after the flood",
			eager, others, slices.Min(turns), 100*used, right)
		if eager > 2*others || slices.Min(turns) == 0 || used < 0.7 || right > time.Minute {
			t.Error("that is unfair, wasteful or slow")
		}
	})
}

func mean(counts []int) (sum float64) {
	for _, count := range counts {
		sum += float64(count) / float64(len(counts))
	}
	return sum
}

// A refusal can cost a pod 10 s, which only a rollout that fills the apiservers for seconds may pay.
func TestAGoodRolloutIsNotSlowedDown(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		for _, pods := range []int{30, 200, 1000} {
			var took [2]time.Duration
			for i := range took {
				m := newModel(seed, 3*modelNodes, 2*modelCores)
				m.forward = i == 1
				m.runUntilStored(m.deploy("shop", "good", pods, (*modelPod).becomeReady))
				took[i] = m.now.Round(time.Second / 10)
			}
			t.Logf("%d pods were ready in %v, and in %v with all forwarded", pods, took[0], took[1])
			if took[0] > took[1]+repairEvery || pods <= 200 && took[0] > took[1]+time.Second {
				t.Error("that is too slow")
			}
		}
	})
}

func TestOneTenantsHungWebhookLeavesOthersTheirTurns(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		var stored [2]int
		for i, hung := range []string{"", "tenant"} {
			m := newModel(seed, modelNodes, modelCores)
			m.hung = hung
			for i, n := range m.nodes {
				n.add([]string{"tenant", "shop"}[i%2], fmt.Sprint("bad", i/2%20), unready).crashEvery(crashPeriod)
			}
			m.run(time.Minute)
			for _, n := range m.nodes {
				if n.pods[0].namespace == "shop" {
					stored[i] += n.pods[0].patches
				}
			}
		}
		t.Logf("another tenant's crashing pods had %d statuses stored, and %d beside the webhook", stored[0], stored[1])
		if stored[1] < stored[0]*8/10 {
			t.Error("that is too few")
		}
	})
}

func TestPodsThatAreReadyBetweenCrashesDelayNoOthers(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		m := newModel(seed, modelNodes, modelCores)
		m.noProbes = true
		m.live()
		var pods []*modelPod
		for i := range badPods {
			pods = append(pods, m.nodes[i%modelNodes].add("shop", "bad", healthy))
			pods[i].crashEvery(crashPeriod)
		}
		m.run(time.Minute)
		ready := slices.DeleteFunc(pods, func(p *modelPod) bool { return p.stored != healthy && p.stored != restartedReady })
		t.Logf("p99 of readiness %v and of starts %v. %d of the crashing pods are stored as ready", m.p99("apps"), m.p99("quiet"), len(ready))
		if max(m.p99("apps"), m.p99("quiet")) > time.Second || len(ready) > badPods/3 {
			t.Error("that is too slow, or more than really are ready")
		}
	})
}

// More seats add nothing to a wait for the store, so they must not be taken away for it.
func TestASlowAndUnevenStoreLeavesTheAPIServersBusy(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		for _, slow := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
			m := newModel(seed, 10*modelNodes, 2*modelCores)
			m.every(time.Second/2, func() { m.storeTime = slow/2 + m.upTo(slow) })
			for _, n := range m.nodes {
				n.add("shop", "bad", unready).crashEvery(crashPeriod)
			}
			m.run(30 * time.Second)
			used := m.busy(func() { m.run(30 * time.Second) })
			t.Logf("with a store that takes %v, the apiservers were %.0f%% used", slow, 100*used)
			if used < 0.6 {
				t.Error("that is wasteful")
			}
		}
	})
}

// The apiservers can answer 570 statuses a second, and their caches take in 100.
func TestAFloodDoesNotOutrunTheCaches(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		play := func(follows bool) (m *model, pods []*modelPod, worst time.Duration) {
			m = newModel(seed, modelNodes, 4*modelCores)
			m.cacheCost = 10 * time.Millisecond
			if follows {
				m.followCacheLag()
			}
			m.live()
			for i := range badPods {
				pods = append(pods, m.nodes[i%modelNodes].add("shop", "bad", unready))
				pods[i].crashEvery(crashPeriod)
			}
			m.run(30 * time.Second)
			m.every(100*time.Millisecond, func() { worst = max(worst, m.cacheLag()) })
			m.run(time.Minute)
			return m, pods, worst
		}
		_, _, blindLag := play(false)
		m, pods, lag := play(true)
		stored := 0
		for _, p := range pods {
			stored += p.patches
			p.stopChanging()
		}
		right := m.runUntilStored(pods)
		t.Logf("the caches were up to %v behind, and %v with no ceiling. %d crashes were stored a second, others' p99 was %v, and all were right %v after the flood",
			lag, blindLag, stored/90, m.p99("apps"), right)
		if lag > 5*time.Second || blindLag < time.Minute || stored/90 < 50 || m.p99("apps") > time.Second || right > time.Minute {
			t.Error("that is too late or too wasteful, or the model cannot outrun its caches")
		}
	})
}
