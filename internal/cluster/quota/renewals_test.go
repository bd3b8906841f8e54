package quota

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestEachKeyHasOneRenewalASecond(t *testing.T) {
	renewals, start := 0, time.Now()
	r := NewRenewals(start)
	for i := range 10_000 {
		now := start.Add(time.Duration(i) * time.Millisecond)
		if due, _ := r.Ask(now, []byte("hot")); due {
			renewals++
		}
		if i%1000 > 0 {
			continue
		}
		if due, _ := r.Ask(now, []byte("calm")); !due {
			t.Fatalf("a calm key's renewal at %d ms is not one", i)
		}
	}
	if renewals != 10 {
		t.Errorf("a hot key had %d renewals in ten seconds", renewals)
	}
}

// renew asks as a router does, and reports whether the key was a regular.
func renew(r *Renewals, now time.Time, key []byte, succeeds bool) bool {
	due, interval := r.Ask(now, key)
	if due && interval == 0 && succeeds {
		r.Succeeded(now, key)
	}
	return interval > 0
}

func TestNodesStayRegularsBesideAFlood(t *testing.T) {
	const floodRate, seconds, nodeEvery = 50_000, 30, 100
	for name, flood := range map[string]struct {
		keys        int
		succeeds    bool
		mostRegular int // a second
	}{
		"hasty":   {50_000, true, floodRate / 50},
		"failing": {1 << 30, false, 0},
		"vast":    {400_000, true, maxRegulars / int(leastInterval/time.Second)},
	} {
		start, random, regulars := time.Now(), rand.New(rand.NewPCG(1, 2)), 0
		r := NewRenewals(start)
		for i := range floodRate * seconds {
			now, round := start.Add(time.Duration(i)*time.Second/floodRate), i/(10*floodRate)
			if i%nodeEvery == 0 && renew(r, now, fmt.Append(nil, "node", i%(10*floodRate)), true) != (round > 0) {
				t.Fatalf("%s: a node's standing is wrong in round %d", name, round)
			}
			if round > 0 && renew(r, now, fmt.Append(nil, random.IntN(flood.keys)), flood.succeeds) {
				regulars++
			}
		}
		if regulars > flood.mostRegular*(seconds-10) || len(r.regulars.list) > maxRegulars {
			t.Errorf("%s: %d of the flood's swaps were a regular's, and there are %d regulars", name, regulars, len(r.regulars.list))
		}
	}
}

func TestAllNodesOfTheLargestClusterStayRegularsBesideAFlood(t *testing.T) {
	const nodes = 256_000
	start := time.Now()
	r := NewRenewals(start)
	for i := range 3 * nodes {
		now, round := start.Add(time.Duration(i)*10*time.Second/nodes), i/nodes
		if renew(r, now, fmt.Append(nil, "node", i%nodes), true) != (round > 0) {
			t.Fatalf("the standing of node %d is wrong in round %d", i%nodes, round)
		}
		if round > 0 {
			renew(r, now, fmt.Append(nil, i%100_000), true) // hasty, so they keep coming and going
		}
	}
}

func TestRetriesAtOnceCostANodeNothing(t *testing.T) {
	now, key := time.Now(), []byte("node")
	r := NewRenewals(now)
	renew(r, now, key, true)
	for range 5 {
		renew(r, now.Add(10*time.Second), key, false)
	}
	if !renew(r, now.Add(20*time.Second), key, true) {
		t.Error("the node is no longer a regular")
	}
}

func TestRegularsThatFallSilentMakeRoom(t *testing.T) {
	now := time.Now()
	r := NewRenewals(now)
	for i := range maxRegulars {
		renew(r, now, fmt.Append(nil, i), true)
	}
	for end := now.Add(2 * regularMemory); !renew(r, now, []byte("joins"), true); now = now.Add(10 * time.Second) {
		if now.After(end) {
			t.Fatal("a new node never became a regular")
		}
	}
}
