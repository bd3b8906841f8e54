package gate

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A source offers requests evenly, from its accounts and namespaces in turn.
type source struct {
	namespace              string
	namespaces             int
	firstAccount, accounts int
	perSecond              int

	mu              sync.Mutex
	served, refused int
	longestWait     time.Duration
}

func join(g *Gate, namespace string, account uint64) chan *Turn {
	verdict := make(chan *Turn, 1)
	g.Join(namespace, account, func(turn *Turn) { verdict <- turn })
	return verdict
}

// flood plays sources for ten seconds against an apiserver that serves 1,000 requests a second.
func flood(t *testing.T, sources ...*source) {
	synctest.Test(t, func(t *testing.T) {
		g, cores := New(policy), make(chan struct{}, 4)
		var all sync.WaitGroup
		request := func(s *source, namespace string, account uint64) {
			began := time.Now()
			turn := <-join(g, namespace, account)
			seated, waited := turn != nil, time.Since(began)
			if seated {
				cores <- struct{}{}
				time.Sleep(4 * time.Millisecond)
				<-cores
			}
			turn.Leave(seated)
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.longestWait = max(s.longestWait, waited); seated {
				s.served++
			} else {
				s.refused++
			}
		}
		for _, s := range sources {
			all.Go(func() {
				for i := range 10 * s.perSecond {
					time.Sleep(time.Second / time.Duration(s.perSecond))
					all.Go(func() { request(s, fmt.Sprint(s.namespace, i%s.namespaces), uint64(s.firstAccount+i%s.accounts)) })
				}
			})
		}
		all.Wait()
		if stats := g.Stats(); stats.Seated != 0 || stats.Waiting != 0 {
			t.Errorf("the gate is left with %+v", stats)
		}
	})
}

func (s *source) wasSpared(t *testing.T) {
	t.Helper()
	if s.refused > 0 || s.longestWait > 100*time.Millisecond {
		t.Errorf("%d quiet requests were refused, and one waited %v", s.refused, s.longestWait)
	}
}

func TestAQuietNamespacePassesARolloutOnEveryNode(t *testing.T) {
	for _, namespaces := range []int{1, 7} {
		rollout := &source{namespace: "shop", namespaces: namespaces, accounts: 2000, perSecond: 5000}
		nodes, controller := &source{namespace: "a", namespaces: 1, accounts: 2000, perSecond: 50}, &source{namespace: "b", namespaces: 1, accounts: 1, perSecond: 20}
		flood(t, rollout, nodes, controller)
		nodes.wasSpared(t)
		controller.wasSpared(t)
		if rollout.served < 9000 || rollout.refused < 30_000 {
			t.Errorf("the rollout had %d served and %d refused", rollout.served, rollout.refused)
		}
	}
}

func TestQuietNodesPassNoisyOnesInTheirNamespace(t *testing.T) {
	noisy := &source{namespace: "default", namespaces: 1, accounts: 3, perSecond: 4000}
	quiet := &source{namespace: "default", namespaces: 1, firstAccount: 3, accounts: 1000, perSecond: 100}
	flood(t, noisy, quiet)
	quiet.wasSpared(t)
}

func TestBarsRefuseOnlyTheFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(policy)
		for verdict := join(g, "shop", 1); len(verdict) == 0 || <-verdict != nil; {
			verdict = join(g, "shop", 1)
		}
		if !g.Bars("shop", 1) || g.Bars("shop", 2) || g.Bars("quiet", 1) {
			t.Fatal("the flood is not barred, or another is")
		}
		if waiting := g.Stats().Waiting; waiting > policy.Backlog {
			t.Fatalf("the first refusal came with %d waiting", waiting)
		}
	})
}

func TestSeatsDoNotGrowWhileNothingFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(policy)
		before := g.Stats().Seats
		for range 2000 {
			join(g, "shop", 1)
			g.LeaseTook(time.Millisecond)
			time.Sleep(time.Millisecond)
		}
		if after := g.Stats().Seats; after > before {
			t.Fatalf("they grew from %d to %d", before, after)
		}
	})
}

func TestSlowRequestsOfOneNamespaceLeaveSeatsForOthers(t *testing.T) {
	for _, every := range []time.Duration{200 * time.Millisecond, 10 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			lenient := policy
			lenient.MostOverdue = 4 * policy.LeastSeats
			g, refused := New(lenient), 0
			var all sync.WaitGroup
			all.Go(func() {
				for range 30 * time.Second / every {
					time.Sleep(every)
					all.Go(func() {
						turn := <-join(g, "slow", 1)
						time.Sleep(10 * time.Second)
						turn.Leave(true)
					})
				}
			})
			for range 60 {
				time.Sleep(500 * time.Millisecond)
				turn := <-join(g, "quiet", 2)
				if turn.Leave(true); turn == nil {
					refused++
				}
			}
			if all.Wait(); refused > 0 {
				t.Errorf("with a slow request every %v, %d of 60 quiet ones were refused", every, refused)
			}
		})
	}
}
