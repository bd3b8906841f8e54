package listgate

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	huge, medium, tiny = 200 << 20, 5 << 20, 1 << 10
	agents, controller = 1, 2
)

var (
	filler   = make([]byte, 1<<20)
	accounts atomic.Uint64
)

// listOnce makes a list whose answer has the given size, and comes at 100 MB a second. It reports whether that was let through. The size is also its shape.
func listOnce(ctx context.Context, g *Gate, resource string, flow uint64, bytes int, underWay func(change int)) bool {
	verdict := make(chan *Read, 1)
	g.Enter(ctx, Request{resource, Shape{hash: uint64(bytes)}, flow, accounts.Add(1), List}, func(r *Read) { verdict <- r })
	read := <-verdict
	if read == nil {
		return false
	}
	underWay(1)
	read.Began(http.StatusOK, "")
	time.Sleep(time.Duration(bytes) * 10 * time.Nanosecond)
	for left := bytes; left > 0; left -= len(filler) {
		read.Received(filler[:min(left, len(filler))])
	}
	underWay(-1)
	read.End(true)
	return true
}

func uncounted(int) {}

// A peak is the most that were under way at once.
type peak struct {
	mu        sync.Mutex
	now, most int
}

func (p *peak) add(change int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.now += change
	p.most = max(p.most, p.now)
}

// crowd has callers of a flow list all pods in a loop, until ctx ends.
func crowd(ctx context.Context, all *sync.WaitGroup, g *Gate, flow uint64, callers int, seen *peak) {
	for range callers {
		all.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				listOnce(ctx, g, "pods", flow, huge, seen.add)
			}
		})
	}
}

func expectIdle(t *testing.T, g *Gate) {
	t.Helper()
	if synctest.Wait(); g.Stats() != (Stats{}) || len(g.pools) > 0 {
		t.Errorf("the gate still has %+v in %d pools", g.Stats(), len(g.pools))
	}
}

func TestACrowdGetsOneWideListAtATimeAndHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New()
		listOnce(t.Context(), g, "pods", controller, huge, uncounted)
		listOnce(t.Context(), g, "pods", controller, tiny, uncounted)
		ctx, stop := context.WithCancel(t.Context())
		var all sync.WaitGroup
		var seen peak
		crowd(ctx, &all, g, agents, 400, &seen)
		time.Sleep(5 * time.Second)
		for _, c := range []struct {
			resource string
			flow     uint64
			bytes    int
		}{{"pods", controller, huge}, {"pods", controller, medium}, {"pods", controller, tiny}, {"pods", agents, tiny}, {"namespaces", controller, 2 * tiny}} {
			began := time.Now()
			if !listOnce(ctx, g, c.resource, c.flow, c.bytes, uncounted) || time.Since(began) > time.Duration(c.bytes)*10*time.Nanosecond {
				t.Errorf("%+v was refused, or waited: it took %v", c, time.Since(began))
			}
		}
		stop()
		all.Wait()
		if expectIdle(t, g); seen.most != 1 {
			t.Errorf("the crowd had %d lists under way", seen.most)
		}
	})
}

func TestManyCrowdsTogetherStayWithinTheShareAndTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New()
		g.Share(6, 3, 0)
		listOnce(t.Context(), g, "pods", controller, huge, uncounted)
		ctx, stop := context.WithCancel(t.Context())
		var all sync.WaitGroup
		var seen peak
		for flow := range uint64(8) {
			crowd(ctx, &all, g, 100+flow, 20, &seen)
		}
		time.Sleep(5 * time.Second)
		began := time.Now()
		if !listOnce(ctx, g, "pods", controller, huge, seen.add) || time.Since(began) > 5*time.Second {
			t.Errorf("a controller's one list was refused, or took %v", time.Since(began))
		}
		stop()
		all.Wait()
		if expectIdle(t, g); seen.most != 4 {
			t.Errorf("%d lists were under way at two apiservers", seen.most)
		}
	})
}

func TestAnUnknownShapeIsTriedByFewAndThenLetsAllGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for bytes, most := range map[int]int{huge: 2, tiny: unitsPerAPIServer / 2} {
			g := New()
			var all sync.WaitGroup
			var seen, passed peak
			for range 200 {
				all.Go(func() {
					if listOnce(t.Context(), g, "pods", agents, bytes, seen.add) {
						passed.add(1)
					}
				})
			}
			all.Wait()
			if expectIdle(t, g); seen.most > most || bytes == tiny && passed.most != 200 {
				t.Errorf("of lists of %d bytes, %d passed, and %d were under way at once", bytes, passed.most, seen.most)
			}
		}
	})
}

func TestCallersThatLeaveAtAnyMomentLeaveNothingBehind(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			g, dice := New(), rand.New(rand.NewPCG(seed, 0))
			var all sync.WaitGroup
			for range 300 {
				after, long := time.Duration(dice.IntN(20))*time.Second/4, time.Duration(dice.IntN(20))*time.Second/4
				resource, flow, bytes := []string{"a", "b"}[dice.IntN(2)], dice.Uint64N(4), []int{50 << 20, medium, tiny}[dice.IntN(3)]
				all.Go(func() {
					time.Sleep(after)
					ctx, cancel := context.WithTimeout(t.Context(), long)
					defer cancel()
					listOnce(ctx, g, resource, flow, bytes, uncounted)
				})
			}
			all.Wait()
			expectIdle(t, g)
		})
	}
}

func TestWhatAnAnswerTeaches(t *testing.T) {
	type answer struct {
		form     Form
		status   int
		encoding string
		wait     time.Duration
		body     []byte
		whole    bool
	}
	marked := append([]byte("a few objects, and a BOOKMARK with "), endOfInitialEvents...)
	for name, c := range map[string]struct {
		answers []answer
		want    int
	}{
		"a small list":             {[]answer{{List, 200, "", 0, filler[:100], true}}, narrowUnits},
		"a compressed one":         {[]answer{{List, 200, "gzip", 0, filler[:100<<10], true}}, wideUnits},
		"a slow one":               {[]answer{{List, 200, "", 2 * time.Second, nil, true}}, mostUnits},
		"one stall":                {[]answer{{List, 200, "", 0, nil, true}, {List, 200, "", time.Minute, nil, true}}, narrowUnits},
		"a small last page":        {[]answer{{List, 200, "", 0, filler, true}, {List, 200, "", 0, nil, true}}, wideUnits},
		"a refusal":                {[]answer{{List, 403, "", 0, filler[:100], true}}, unknownUnits},
		"a caller that leaves":     {[]answer{{List, 200, "", 0, filler[:100], false}}, unknownUnits},
		"a watch that says so":     {[]answer{{MarkedWatch, 200, "", 0, marked, false}}, narrowUnits},
		"a watch that stalls":      {[]answer{{MarkedWatch, 200, "", 0, filler[:100], false}}, unknownUnits},
		"a watch that falls quiet": {[]answer{{PlainWatch, 200, "", 0, filler, false}}, wideUnits},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := New()
			for _, a := range c.answers {
				g.Enter(t.Context(), Request{Form: a.form}, func(read *Read) {
					time.Sleep(a.wait)
					read.Began(a.status, a.encoding)
					if read.Received(a.body); a.form == List {
						read.End(a.whole)
					}
				})
				time.Sleep(time.Minute)
			}
			if expectIdle(t, g); g.costs.units(time.Now(), Shape{}) != c.want {
				t.Errorf("after %s, a read weighs %d, and not %d", name, g.costs.units(time.Now(), Shape{}), c.want)
			}
		})
	}
}

// Each of these callers would keep its units for as long as it liked, beside a node that lists.
func TestNoCallerKeepsItsUnitsWithoutCostingTheAPIServer(t *testing.T) {
	for name, c := range map[string]struct {
		form   Form
		status int
		within time.Duration
	}{
		"a refusal that is not read":  {List, 403, 0},
		"a list that is hardly read":  {List, 200, slowPeriod},
		"a watch of a few changes":    {PlainWatch, 200, unmarkedPeriod},
		"a watch that is hardly read": {MarkedWatch, 200, slowPeriod},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := New()
			g.Enter(t.Context(), Request{Form: c.form}, func(read *Read) {
				read.Began(c.status, "")
				for range c.within / (100 * time.Millisecond) {
					read.Received(filler[:1000])
					time.Sleep(100 * time.Millisecond)
				}
			})
			if synctest.Wait(); g.Stats().UnderWay > 0 {
				t.Errorf("%s still has them after %v", name, c.within)
			}
		})
	}
}

func TestOneNodeCannotTakeAllNodesTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes = 7
		g := New()
		listOnce(t.Context(), g, "services", nodes, medium, uncounted)
		for range 1000 {
			g.Enter(t.Context(), Request{"services", Shape{hash: medium}, nodes, 0, List}, func(*Read) {})
		}
		began := time.Now()
		if !listOnce(t.Context(), g, "services", nodes, medium, uncounted) || time.Since(began) > time.Second {
			t.Errorf("another node's list was refused, or took %v", time.Since(began))
		}
	})
}

func TestIdleWatchesOfAHundredNamespacesAllBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New()
		var begun atomic.Int64
		for namespace := range 100 {
			shape, form := ShapeOf(true, fmt.Sprint("/api/v1/namespaces/", namespace, "/pods"), "watch=1", "")
			g.Enter(t.Context(), Request{Resource: "pods", Shape: shape, Form: form}, func(read *Read) {
				if read.Began(http.StatusOK, ""); read != nil {
					begun.Add(1)
				}
			})
		}
		if time.Sleep(2 * patience); begun.Load() != 100 {
			t.Errorf("%d began", begun.Load())
		}
	})
}

func TestShapes(t *testing.T) {
	for query, want := range map[string]Form{
		"watch=1&resourceVersion=5": Ungated, "watch=1&sendInitialEvents=false": Ungated, "fieldSelector=metadata.name%3Da": Ungated,
		"watch=1": PlainWatch, "watch=1&resourceVersion=00": PlainWatch, "watch=1&resourceVersion=10": Ungated, "watch=1&resourceVersion=0": PlainWatch, "watch=1&resourceVersion=5&sendInitialEvents=true": MarkedWatch,
		"fieldSelector=metadata.name!%3Da": List, "fieldSelector=%zz": List, "fieldSelector=a": List,
	} {
		if _, got := ShapeOf(query[0] == 'w', "/api/v1/pods", query, ""); got != want {
			t.Errorf("%s has the form %d, and not %d", query, got, want)
		}
	}
	for pair, alike := range map[[2]string]bool{
		{"fieldSelector=spec.nodeName%3Da", "fieldSelector=spec.nodeName%3Db"}:  true,
		{"resourceVersion=5&timeout=1s", "resourceVersion=6&timeout=2s"}:        true,
		{"fieldSelector=spec.nodeName%3Da", "fieldSelector=spec.nodeName!%3Da"}: false,
		{"fieldSelector=spec.nodeName%3Da", "fieldSelector=spec.nodeName%3D"}:   false,
		{"limit=500&resourceVersion=0", "limit=500"}:                            false,
		{"labelSelector=a", "labelSelector=b"}:                                  false,
	} {
		first, _ := ShapeOf(false, "/api/v1/pods", pair[0], "")
		if second, _ := ShapeOf(false, "/api/v1/pods", pair[1], ""); (first == second) != alike {
			t.Errorf("%v are alike: %v", pair, !alike)
		}
	}
}

func admitted(t *testing.T, g *Gate, request Request) (read *Read) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	verdict := make(chan *Read, 1)
	if g.Enter(ctx, request, func(r *Read) { verdict <- r }) {
		return nil
	}
	return <-verdict
}

func TestALateCacheDoesNotMakeNodesListTheirPodsOneAtATime(t *testing.T) {
	const ownPods = "fieldSelector=spec.nodeName%3Da&"
	for query, want := range map[string]int{
		ownPods + "watch=1&sendInitialEvents=true": 32, ownPods + "limit=500&resourceVersion=0": 32, ownPods + "resourceVersion=7": 32,
		// For these an apiserver may read every pod.
		ownPods + "limit=500": 1, ownPods + "limit=500&resourceVersion=7": 1, "labelSelector=a&resourceVersion=0": 1,
	} {
		synctest.Test(t, func(t *testing.T) {
			g := New()
			shape, form := ShapeOf(strings.Contains(query, "watch"), "/api/v1/pods", query, "")
			list := func() *Read { return admitted(t, g, Request{"pods", shape, agents, accounts.Add(1), form}) }
			for range 50 {
				read := list()
				time.Sleep(2 * time.Second)
				read.Began(http.StatusOK, "")
				read.Received(filler[:300<<10])
				read.End(true)
			}
			underWay := 0
			for list() != nil {
				underWay++
			}
			if underWay != want {
				t.Errorf("%d of %s are under way, and not %d", underWay, query, want)
			}
		})
	}
}

func TestFewerLargeGetsAreUnderWayThanSmallOnesHoweverSlowTheStoreIs(t *testing.T) {
	for bytes, want := range map[int]int{tiny: 32, 1 << 20: 4} {
		synctest.Test(t, func(t *testing.T) {
			g := New()
			get := func() *Read {
				return admitted(t, g, Request{"secrets", ShapeOfGet(agents, "secrets"), agents, accounts.Add(1), Get})
			}
			first := get()
			time.Sleep(3 * time.Second)
			first.Began(http.StatusOK, "")
			first.Received(filler[:bytes])
			first.End(true)
			underWay := 0
			for get() != nil {
				underWay++
			}
			if underWay != want {
				t.Errorf("%d gets of %d bytes are under way", underWay, bytes)
			}
		})
	}
}

func TestAllGatewaysTogetherKeepTheBoundAtEachAPIServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const apiservers, gateways = 7, 3
		at := map[int]int{}
		for rank := range gateways {
			g := New()
			g.Share(apiservers, gateways, rank)
			listOnce(t.Context(), g, "pods", controller, huge, uncounted)
			for flow := range uint64(20) {
				place, wide := admitted(t, g, Request{"pods", Shape{hash: huge}, flow, flow, List}).Lane()
				if wide {
					at[place%apiservers]++
				}
			}
		}
		if !maps.Equal(at, map[int]int{0: 2, 1: 2, 2: 2, 3: 2, 4: 2, 5: 2}) {
			t.Errorf("the widest lists went to %v", at)
		}
	})
}
