package front

import (
	"encoding/base64"
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

func pod(serviceAccount string, id uint64) identity.Caller {
	return token(`{"sub":"`+serviceAccount+`","kubernetes.io":{"pod":{"name":"web"}}}`, id)
}

func token(payload string, id uint64) identity.Caller {
	claims := base64.RawURLEncoding.EncodeToString([]byte(payload))
	return identity.Caller{Authorization: "Bearer e30." + claims + ".a", ID: id, Known: true}
}

func node(id uint64) identity.Caller { return identity.Caller{ID: id, Known: true, Node: true} }

func TestWhoGivesWayAtTheLimitOnConnections(t *testing.T) {
	operator := identity.Caller{User: new(identity.User), ID: 99, Known: true}
	a1, a2, a3, b, c := pod("a", 11), pod("a", 12), pod("a", 13), pod("b", 21), pod("c", 31)
	a4, a5 := pod("a", 14), pod("a", 15)
	const nobody = -1
	for name, test := range map[string]struct {
		callers []identity.Caller // of which the last is one too many
		renews  int
		loser   int
	}{
		"a leak gives way to a node":               {[]identity.Caller{a1, a1, a1, b, node(1)}, nobody, 2},
		"a leak gives way to another user":         {[]identity.Caller{a1, a1, a1, b, c}, nobody, 2},
		"a leak gives way to its own like":         {[]identity.Caller{a1, a1, a2, a3}, nobody, 1},
		"a leak gains nothing":                     {[]identity.Caller{b, a1, a1, a1}, nobody, 3},
		"many pods of one user count together":     {[]identity.Caller{a1, a2, a3, b, c}, nobody, 2},
		"and so do their leaks":                    {[]identity.Caller{a1, a1, a2, a2, a3, a3, a4, a4, a5, a5, b, b, b}, nobody, 9},
		"a leak takes no pod's only connection":    {[]identity.Caller{a1, a2, a3, b, b}, nobody, 4},
		"a leak gives way to a pod of many":        {[]identity.Caller{b, b, a1, a2, a3}, nobody, 1},
		"a leak gives way to many pods with two":   {[]identity.Caller{b, b, b, b, a1, a1, a2, a2, a3, a3, a4, a4}, nobody, 3},
		"among equals the newcomer waits":          {[]identity.Caller{a1, b, c}, nobody, 2},
		"but not an operator":                      {[]identity.Caller{a1, b, operator}, nobody, 1},
		"many nodes are no leak":                   {[]identity.Caller{a1, node(1), node(2), node(3)}, nobody, 0},
		"nobody loses a reserve":                   {[]identity.Caller{node(1), operator, node(2)}, nobody, nobody},
		"a node keeps the connection that renews":  {[]identity.Caller{node(1), node(2), node(1)}, 0, 2},
		"a node loses the connection that it left": {[]identity.Caller{node(1), node(2), node(1)}, nobody, 0},
	} {
		h := &holders{most: len(test.callers) - 1, flows: map[uint64]*flow{}}
		peers, loser := make([]Peer, len(test.callers)), nobody
		for i, caller := range test.callers {
			if i == test.renews {
				peers[i].rhythm.last.Store(time.Now().UnixNano())
			}
			lost := h.add(&peers[i], caller)
			for j := range peers {
				if lost == &peers[j] {
					loser = j
				}
			}
		}
		if loser != test.loser {
			t.Errorf("%s: connection %d gave way, and not %d", name, loser, test.loser)
		}
		for i := range peers {
			h.remove(&peers[i])
			h.add(&peers[i], a1) // as a request does that is read while its connection ends
		}
		if _, ranked := h.ranking.highest(); ranked || len(h.flows) > 0 || h.held.Load() != 0 {
			t.Errorf("%s: %d connections of %d flows are left", name, h.held.Load(), len(h.flows))
		}
	}
}

// Crowds connect one after another to a gateway for 960, and each ends with the connections that it should.
func TestWhatEachCrowdKeepsAtTheLimitOnConnections(t *testing.T) {
	type crowd struct {
		caller       func(i uint64) identity.Caller
		opens, keeps int
	}
	one := func(c identity.Caller) func(uint64) identity.Caller { return func(uint64) identity.Caller { return c } }
	pods := func(i uint64) identity.Caller { return pod("many", 10000+i) }
	podsWithTwo := func(i uint64) identity.Caller { return pods(i / 2) }
	nodes := func(i uint64) identity.Caller { return node(20000 + i) }
	lateNodes := func(i uint64) identity.Caller { return node(30000 + i) }
	leak, shared := one(pod("leak", 1)), one(token(`{"sub":"shared"}`, 2))
	operator := one(identity.Caller{User: new(identity.User), ID: 3, Known: true})
	for name, crowds := range map[string][]crowd{
		"a leak keeps out no node or operator": {{nodes, 150, 150}, {leak, 1200, 797}, {lateNodes, 10, 10}, {operator, 3, 3}},
		"a leak after a DaemonSet":             {{nodes, 400, 400}, {pods, 400, 400}, {leak, 600, 147}, {lateNodes, 10, 10}, {operator, 3, 3}},
		"a leak before a DaemonSet":            {{nodes, 400, 400}, {leak, 600, 160}, {pods, 400, 400}},
		"a leak whose token names no pod":      {{nodes, 400, 400}, {pods, 400, 400}, {shared, 600, 147}, {lateNodes, 10, 10}, {operator, 3, 3}},
		"such a leak before a DaemonSet":       {{nodes, 400, 400}, {shared, 600, 280}, {pods, 400, 280}},
		"such a leak with many tokens":         {{pods, 600, 600}, {func(i uint64) identity.Caller { return token(`{"sub":"shared"}`, 40000+i/5) }, 600, 360}},
		"many tokens after a shared one":       {{nodes, 200, 200}, {shared, 200, 200}, {pods, 900, 547}, {lateNodes, 10, 10}, {operator, 3, 3}},
		"many tokens with two each":            {{nodes, 200, 200}, {shared, 200, 200}, {podsWithTwo, 900, 560}},
		"many tokens before an operator":       {{nodes, 200, 200}, {pods, 900, 750}, {operator, 10, 10}},
		"a leak beside many and a shared one":  {{nodes, 200, 200}, {shared, 200, 200}, {pods, 500, 500}, {leak, 600, 60}},
	} {
		h, keeps, owner := &holders{most: 960, flows: map[uint64]*flow{}}, make([]int, len(crowds)), map[*Peer]int{}
		for i, c := range crowds {
			for n := range uint64(c.opens) {
				p := new(Peer)
				owner[p] = i
				keeps[i]++
				if lost := h.add(p, c.caller(n)); lost != nil {
					keeps[owner[lost]]--
				}
			}
		}
		for i, c := range crowds {
			if keeps[i] != c.keeps {
				t.Errorf("%s: crowd %d keeps %d connections, and not %d", name, i, keeps[i], c.keeps)
			}
		}
	}
}

// To the gateway this looks just like a leak after a DaemonSet.
func TestASharedCredentialGetsItsShareOfAFullGateway(t *testing.T) {
	const most, agents, few = 760, 200, 28
	h, kept := &holders{most: most, flows: map[uint64]*flow{}}, 0
	for i := range uint64(most) {
		h.add(new(Peer), pod("many", 10000+i))
	}
	for range agents {
		if p := new(Peer); h.add(p, token(`{"sub":"shared"}`, 1)) != p {
			kept++
		}
	}
	var keptOut error
	if kept < few {
		t.Fatalf("only %d connections got in", kept)
	} else if kept < agents {
		keptOut = fmt.Errorf("%d of %d agents got in", kept, agents)
	}
	knownbug.Shows(t, "a full gateway takes few connections of a shared credential", keptOut)
}

func TestATokensConnectionIsReservedOnceItProvesANodes(t *testing.T) {
	h := &holders{most: 1, flows: map[uint64]*flow{}}
	var kubelet, other Peer
	h.add(&kubelet, pod("", 1))
	if h.add(&kubelet, node(1)) != nil || h.add(&other, node(2)) != nil {
		t.Error("a node has lost its only connection")
	}
}
