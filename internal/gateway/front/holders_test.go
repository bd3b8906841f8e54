package front

import (
	"encoding/base64"
	"testing"
	"time"

	"example.com/keyspace.git/internal/gateway/identity"
)

func pod(serviceAccount string, id uint64) identity.Caller {
	claims := base64.RawURLEncoding.EncodeToString([]byte(`{"sub":"` + serviceAccount + `"}`))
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

func TestATokensConnectionIsReservedOnceItProvesANodes(t *testing.T) {
	h := &holders{most: 1, flows: map[uint64]*flow{}}
	var kubelet, other Peer
	h.add(&kubelet, pod("", 1))
	if h.add(&kubelet, node(1)) != nil || h.add(&other, node(2)) != nil {
		t.Error("a node has lost its only connection")
	}
}
