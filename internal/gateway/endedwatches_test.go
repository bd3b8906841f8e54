package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/gateway/balance"
	"example.com/keyspace.git/internal/gateway/front"
	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A node asks again a second after it has had half an event, so a crowd of those keeps a link full.
func TestALargeEventIsSentWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	event := podEvent(2, 1<<20)
	r := before(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Remote-User") == "" {
			w.WriteHeader(http.StatusForbidden) // so the watch is forwarded
			return
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, event)
		hang(w, r)
	})
	first := r.slowNode(0).connected().watch(namedSecret+"large", 1)
	first.want(t, "MODIFIED", 2)
	first.Close()
	eventually(t, "an empty room", func() bool { return r.handler.room.Full() == 0 })

	for account := uint64(0); r.handler.room.Take(room.Claim{Account: account, Use: room.UnreadWatch, Bytes: 64 << 10}); { // as other nodes' events do
		account++
	}
	second := r.slowNode(1).connected().watch(namedSecret+"large", 1)
	defer second.Close()
	eventually(t, "the watch to find no room", func() bool { return r.slowWatches() == 1 })
	var wasted error
	if got, err := io.ReadAll(second); err != nil || !strings.HasPrefix(event, string(got)) {
		t.Errorf("the watch brings %d other bytes, or %v", len(got), err)
	} else if len(got) > 0 && len(got) < len(event) {
		wasted = fmt.Errorf("the node got %d of %d bytes", len(got), len(event))
	}
	knownbug.Shows(t, "parts of large ConfigMaps flood the link", wasted)
}

// end passes a watch's bookmarks, and returns what follows them.
func (w watchReader) end() string {
	kind := "BOOKMARK"
	for kind == "BOOKMARK" {
		kind, _ = w.next()
	}
	return kind
}

func TestAServedWatchOutlastsAShortOutageOfAllAPIServers(t *testing.T) {
	t.Parallel()
	const outage = 12 * time.Second
	store, r := newMockStore(), newRig(t)
	a := r.apiserver(store.apiserver())
	r.start(a)
	roundAfterOutage := func() {
		b := &balancer{Gateway: r.Gateway}
		b.stranding.Round(time.Now().Add(-outage), false)
		b.leaveIfStranded()
	}
	w := r.node().connected().watch(allServices, firstVersion)
	r.awaitServed(store, 1)
	r.handler.renewed.Store(true)
	if roundAfterOutage(); len(r.front.Movable()) != 1 {
		t.Error("the node is sent away, though the apiserver is back")
	}
	w.want(t, "MODIFIED", store.put("services", "shop", "web", 10))

	a.kill()
	killed := time.Now()
	r.await(a, false)
	roundAfterOutage()
	var ended error
	if kind := w.end(); kind != "END" {
		t.Errorf("the watch brings %s", kind)
	} else if lasted := outage + time.Since(killed); lasted < time.Minute {
		ended = fmt.Errorf("it ended after %v of a minute", lasted.Round(time.Second))
	}
	knownbug.Shows(t, "a gateway that cannot renew Leases ends all watches after 10 s with no apiserver", ended)
}

// kubectl's watch names no timeout. It takes a clean end for the last, and exits with no message.
func TestBalancingEndsNoWatchOfKubectl(t *testing.T) {
	t.Parallel()
	const users, fits = 16, 1000
	store := newMockStore()
	r := before(t, store.apiserver())
	var watches []watchReader
	for i := range users {
		w := r.client(issue(r.ca, time.Hour, fmt.Sprint("user-", i))).connected().watch("/api/v1/namespaces/shop/pods?fieldSelector=", firstVersion)
		defer w.Close()
		watches = append(watches, w)
	}
	peers := r.front.Movable()
	for _, peer := range peers {
		peer.Since = peer.Since.Add(-time.Minute)
	}
	b := &balancer{Gateway: r.Gateway}
	balanceWith := func(others int) {
		for range 2 { // since the first round only counts
			b.sendAway(balance.Load{Fits: fits}, []balance.Load{{Connections: others, Fits: fits}})
		}
	}
	balanceWith(users)
	version := store.put("pods", "shop", "web", 10)
	for _, w := range watches {
		w.want(t, "MODIFIED", version)
	}
	if slices.ContainsFunc(peers, func(p *front.Peer) bool { return p.Leaving.Err() != nil }) {
		t.Error("a caller was sent to a gateway that has as many")
	}

	balanceWith(0)
	var cleanEnds atomic.Int64
	for _, w := range watches {
		go func() {
			if w.end() == "END" {
				cleanEnds.Add(1)
			}
		}()
	}
	for began := time.Now(); cleanEnds.Load() == 0 && time.Since(began) < patience; {
		time.Sleep(10 * time.Millisecond)
	}
	var ended error
	if cleanEnds.Load() > 0 {
		ended = errors.New("a watch has ended cleanly")
	}
	knownbug.Shows(t, "a gateway that shares out its connections ends kubectl get -w", ended)
}
