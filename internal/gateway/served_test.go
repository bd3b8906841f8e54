package gateway

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	allServices  = "/api/v1/services?fieldSelector="
	namedSecret  = "/api/v1/namespaces/shop/secrets?fieldSelector=metadata.name%3D"
	withInitials = "&sendInitialEvents=true&resourceVersionMatch=NotOlderThan"
	nodeA        = "system:node:a"
)

// awaitServed waits until the gateway serves so many watches, and the apiservers have none of the node's.
func (r *rig) awaitServed(store *mockStore, watches int64) {
	r.t.Helper()
	eventually(r.t, fmt.Sprint(watches, " served watches"), func() bool { return r.handler.served.Stats().Watches == watches && store.watchesOf(nodeA) == 0 })
}

func TestWatchesShareAFeedAndGetOnlyTheirOwnObjects(t *testing.T) {
	t.Parallel()
	store := newMockStore()
	r := before(t, store.apiserver())
	node := r.node()
	var services, secrets []watchReader
	for i := range 20 {
		services, secrets = append(services, node.watch(allServices, firstVersion)), append(secrets, node.watch(fmt.Sprint(namedSecret, i), firstVersion))
	}
	r.awaitServed(store, 40)
	eventually(t, "one feed for each resource", func() bool { return store.watchesOf("") == 2 })
	if asked := locked(store, func() int { return len(store.asked) }); asked != 40 {
		t.Errorf("the apiserver has judged %d of 40 watches", asked)
	}
	for i := range 20 {
		store.put("secrets", "other", fmt.Sprint(i), 10)
		secrets[i].want(t, "MODIFIED", store.put("secrets", "shop", fmt.Sprint(i), 10))
		version := store.put("services", "shop", "web", i*10000)
		for _, w := range services {
			w.want(t, "MODIFIED", version)
		}
	}
	for _, w := range slices.Concat(services, secrets) {
		w.Close()
	}
	r.awaitServed(store, 0)
	eventually(t, "the watches' room", func() bool { return r.handler.room.FullOfWatches() == 0 && r.handler.watches.open.Load() == 0 })
}

func TestARefusalHoldsFromTheNextRequest(t *testing.T) {
	t.Parallel()
	store := newMockStore()
	r := before(t, store.apiserver())
	version := store.put("secrets", "shop", "key", 10)
	r.node().watch(namedSecret+"key", version)
	r.node().watch(allServices+withInitials, 0)
	r.node().call("GET", allServices+"&resourceVersion=0", "").want(t, 200)
	r.awaitServed(store, 2)
	store.forbid(nodeA)
	for _, uri := range []string{
		fmt.Sprint(namedSecret, "key&watch=true&resourceVersion=", version), allServices + "&resourceVersion=0", allServices + "&watch=true&allowWatchBookmarks=true" + withInitials,
	} {
		if body := r.node().call("GET", uri, "").want(t, 403).body; body != "forbidden to "+nodeA+"\n" {
			t.Errorf("%s is refused with %q", uri, body)
		}
	}
}

func TestReadsAreForwardedIfTheGatewayLacksItsRoles(t *testing.T) {
	t.Parallel()
	store := newMockStore()
	store.forbid("")
	r := before(t, store.apiserver())
	first := store.put("services", "shop", "web", 600<<10)
	if body := r.node().call("GET", allServices, "").want(t, 200).body; len(body) < 600<<10 {
		t.Errorf("the list has %d bytes", len(body))
	}
	plain, initial := r.node().watch(allServices, first), r.node().watch(allServices+withInitials, 0)
	initial.want(t, "ADDED", first)
	initial.want(t, "BOOKMARK", first)
	second := store.put("services", "shop", "web", 10)
	plain.want(t, "MODIFIED", second)
	initial.want(t, "MODIFIED", second)
	eventually(t, "a feed that is forbidden, and none that is broken", func() bool {
		stats := r.handler.served.Stats()
		return stats.ForbiddenFeeds == 1 && stats.BrokenFeeds == 0
	})
	plain.Close()
	initial.Close()
	eventually(t, "an empty room", func() bool { return r.handler.room.Full() == 0 })
}

func TestANewGatewayResumesWatchesFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	store := newMockStore()
	store.put("services", "shop", "web", 10)
	serve, oldest := store.apiserver(), store.version()
	service, secret := store.put("services", "shop", "web", 10), store.put("secrets", "shop", "changed", 10)
	r := before(t, serve)
	node := r.node()
	services, quiet, changed := node.watch(allServices, service), node.watch(namedSecret+"quiet", oldest), node.watch(namedSecret+"changed", oldest)
	changed.want(t, "MODIFIED", secret)
	r.awaitServed(store, 3)
	late := node.watch(allServices, oldest)
	late.want(t, "MODIFIED", service)
	r.awaitServed(store, 4)
	service = store.put("services", "shop", "web", 10)
	services.want(t, "MODIFIED", service)
	late.want(t, "MODIFIED", service)
	quiet.want(t, "MODIFIED", store.put("secrets", "shop", "quiet", 10))
	changed.want(t, "MODIFIED", store.put("secrets", "shop", "changed", 10))
	node.watch(allServices, oldest-1).want(t, "ERROR", 0)
}

func TestListsShareSnapshotsAndNoneIsStale(t *testing.T) {
	t.Parallel()
	store := newMockStore()
	store.listDelay = 200 * time.Millisecond
	r := before(t, store.apiserver())
	const callers = 60
	var all sync.WaitGroup
	node := r.node()
	for i := range callers {
		all.Go(func() {
			time.Sleep(time.Duration(i) * 5 * time.Millisecond)
			written := fmt.Sprintf(`"resourceVersion":"%d"},"fromANewerRelease"`, store.put("services", "shop", fmt.Sprint(i), 3000))
			if !strings.Contains(node.call("GET", allServices, "").want(t, 200).body, written) {
				t.Errorf("list %d lacks the write before it", i)
			}
		})
	}
	all.Wait()
	if lists := locked(store, func() int { return store.ownLists }); lists > callers/2 || r.handler.served.Stats().Lists == 0 {
		t.Errorf("%d lists took %d of the gateway's own", callers, lists)
	}
	for _, asked := range locked(store, func() []string { return store.asked }) {
		if !strings.Contains(asked, "labelSelector=") {
			t.Errorf("the apiserver had to answer %s", asked)
		}
	}
}

func TestAWatchWithInitialEventsGoesOnFromItsSnapshotAndEndsWithABookmark(t *testing.T) {
	t.Parallel()
	store := newMockStore()
	r := before(t, store.apiserver())
	service, secret := store.put("services", "shop", "web", 200<<10), store.put("secrets", "shop", "key", 10)
	services, secrets := r.node().watch(allServices+withInitials, 0), r.node().watch(namedSecret+"key"+withInitials, 0)
	services.want(t, "ADDED", service)
	services.want(t, "BOOKMARK", secret)
	secrets.want(t, "ADDED", secret)
	secrets.want(t, "BOOKMARK", secret)
	unmarked := r.node().watch(allServices, 0)
	unmarked.want(t, "ADDED", service)
	r.awaitServed(store, 3)
	service = store.put("services", "shop", "web", 10)
	services.want(t, "MODIFIED", service)
	unmarked.want(t, "MODIFIED", service)
	secret = store.put("secrets", "shop", "key", 10)
	secrets.want(t, "MODIFIED", secret)

	brief := r.node().watch(namedSecret+"other&timeoutSeconds=2", firstVersion)
	brief.want(t, "BOOKMARK", secret)
	kind, version := brief.next()
	if kind == "BOOKMARK" && version == secret { // the watch was taken over only at the apiserver's own bookmark
		kind, _ = brief.next()
	}
	if kind != "END" {
		t.Errorf("after its bookmark the watch brings %s", kind)
	}
}

func TestASlowWatcherDelaysNobodyAndIsEndedAfterAWholeEvent(t *testing.T) {
	t.Parallel()
	store, r := newMockStore(), newRig(t)
	r.options.Memory = 64 << 20
	r.start(r.apiserver(store.apiserver()))
	slow, quick := r.node().watch(allServices, firstVersion), r.node().watch(allServices, firstVersion)
	r.awaitServed(store, 2)
	for range 120 { // more than the client's window and the log together
		quick.want(t, "MODIFIED", store.put("services", "shop", "web", 100<<10))
	}
	if full := r.handler.room.Full(); full > 0.1 {
		t.Errorf("the room is %.0f%% full", 100*full)
	}
	last := firstVersion
	for kind, version := slow.nextUpTo(last + 1); kind != "END"; kind, version = slow.nextUpTo(last + 1) {
		last++
		if kind != "MODIFIED" || version != last {
			t.Fatalf("the slow watcher gets %s at %d, in place of event %d", kind, version, last)
		}
	}
	if ended := r.handler.served.Stats().SlowWatches; ended != 1 {
		t.Errorf("%d watches were ended", ended)
	}
	r.node().watch(allServices, last).want(t, "MODIFIED", last+1)
}

func TestServedWatchesOutliveTheirApiservers(t *testing.T) {
	t.Parallel()
	store, r := newMockStore(), newRig(t)
	a, b, c := r.apiserver(store.apiserver()), r.apiserver(store.apiserver()), r.apiserver(store.apiserver())
	r.start(a, b, c)
	w := r.node().watch(allServices, firstVersion)
	r.awaitServed(store, 1)
	for _, victim := range []*apiserver{a, b} {
		victim.kill()
		w.want(t, "MODIFIED", store.put("services", "shop", "web", 10))
	}
	c.frozen.Lock()
	r.await(c, false)
	version := store.put("services", "shop", "web", 10)
	c.frozen.Unlock()
	w.want(t, "MODIFIED", version)
}

func TestWatchesOfUnchangedObjectsOutliveAllHistories(t *testing.T) {
	t.Parallel()
	store := newMockStore()
	r := before(t, store.apiserver())
	store.put("secrets", "shop", "changed", 10)
	from := store.put("secrets", "shop", "same", 10)
	node := r.node()
	same, changed, absent := node.watch(namedSecret+"same", from), node.watch(namedSecret+"changed", from), node.watch(namedSecret+"absent", from)
	services := node.watch(allServices, from)
	r.awaitServed(store, 4)
	same.want(t, "MODIFIED", store.put("secrets", "shop", "same", 10))
	from = store.version()

	store.restartAll(false, mockChange{resource: "secrets", namespace: "shop", name: "changed"})
	returning := node.watch(namedSecret+"same", from)
	for _, w := range []watchReader{changed, absent, services} {
		w.want(t, "END", 0)
	}
	node.watch(namedSecret+"changed", from).want(t, "ERROR", 0)
	node.watch(namedSecret+"same", from-1).want(t, "ERROR", 0)
	r.awaitServed(store, 2)
	version := store.put("secrets", "shop", "same", 10)
	same.want(t, "MODIFIED", version)
	returning.want(t, "MODIFIED", version)

	// After a restore an object's old version proves nothing.
	store.restartAll(true, mockChange{resource: "services"})
	same.want(t, "END", 0)
	node.watch(namedSecret+"same", version).want(t, "ERROR", 0)
}

func TestAFeedWithNoApiserverSendsNoBookmark(t *testing.T) {
	t.Parallel()
	store, r := newMockStore(), newRig(t)
	a := r.apiserver(store.apiserver())
	r.start(a)
	node := r.node()
	sendAway := func() {
		for _, peer := range r.front.Movable() {
			peer.SendAway()
		}
	}
	w := node.watch(namedSecret+"key", firstVersion)
	r.awaitServed(store, 1)
	sendAway()
	w.want(t, "BOOKMARK", firstVersion)
	w.want(t, "END", 0)

	w = r.node().watch(namedSecret+"key", firstVersion)
	r.awaitServed(store, 1)
	a.kill()
	eventually(t, "a broken feed", func() bool { return r.handler.served.Stats().BrokenFeeds == 1 })
	time.Sleep(5 * time.Second) // for which it still counts as current
	sendAway()
	w.want(t, "END", 0)
}

func TestSnapshotsThatAreNotReadStayWithinTheirMemory(t *testing.T) {
	t.Parallel()
	store, r := newMockStore(), newRig(t)
	r.options.Memory = 256 << 20                  // of which snapshots may have 16 MiB
	store.put("services", "shop", "large", 6<<20) // more than a client takes unread
	r.start(r.apiserver(store.apiserver()))
	first, second := r.node().open(allServices), r.node().open(allServices)
	third := r.node().open(allServices) // which waits for room, and is then forwarded
	if served := r.handler.served.Stats().Lists; served != 2 {
		t.Errorf("%d lists were served", served)
	}
	for _, body := range []io.ReadCloser{first, second, third} {
		if n := must(io.Copy(io.Discard, body)); n < 6<<20 {
			t.Errorf("a list has %d bytes", n)
		}
	}
	eventually(t, "an empty room", func() bool { return r.handler.room.Full() == 0 })
}

// Watchers leave at random, and resume at either gateway from the last version that they have seen.
func TestWatchersThatMoveBetweenGatewaysMissNothing(t *testing.T) {
	t.Parallel()
	store := newMockStore()
	gateways := []*rig{before(t, store.apiserver()), before(t, store.apiserver())}
	paths := map[string]string{"services": allServices, "secrets": namedSecret + "key"}
	for _, r := range gateways {
		r.node().watch(namedSecret+"other", firstVersion).Close()
		r.node().watch(allServices, firstVersion).Close()
		eventually(t, "the feeds", func() bool { return r.handler.served.Stats().Feeds == 2 })
	}
	const changes = 400
	resourceAt := func(version int) string { return []string{"services", "secrets"}[version%2] }
	var all sync.WaitGroup
	for seed := range 12 {
		all.Go(func() {
			dice, nodes := rand.New(rand.NewPCG(uint64(seed), 0)), []client{gateways[0].node(), gateways[1].node()}
			for last := firstVersion - seed%2; last+2 <= firstVersion+changes; {
				w := nodes[dice.IntN(2)].watch(paths[resourceAt(last)], max(last, firstVersion))
				for n := dice.IntN(12); n > 0 && last+2 <= firstVersion+changes; n-- {
					last += 2
					if kind, version := w.next(); kind != "MODIFIED" || version != last {
						t.Errorf("watcher %d gets %s at %d, in place of event %d", seed, kind, version, last)
						return
					}
				}
				w.Close()
			}
		})
	}
	for i := range changes {
		store.put(resourceAt(firstVersion+i+1), "shop", "key", i*i%40000)
		time.Sleep(time.Millisecond)
	}
	all.Wait()
}

// A kube-proxy's first requests are watches, under a token that the gateway has never seen.
func TestTheFirstWatchesOfANewTokenAreServedAndResumed(t *testing.T) {
	t.Parallel()
	store, r := newMockStore(), newRig(t)
	a, b := r.apiserver(store.apiserver()), r.apiserver(store.apiserver())
	r.start(a, b)
	watchAs := func(token, path string) watchReader {
		body := r.client(nil).open(fmt.Sprint(path, "&watch=true&timeoutSeconds=600&resourceVersion=", firstVersion), "Authorization: Bearer "+token)
		return watchReader{bufio.NewReader(body), body}
	}
	services := watchAs("proxy", allServices)
	r.awaitServed(store, 1)
	r.client(nil).call("GET", allServices+"&watch=true", "", "Authorization: Bearer bad").want(t, 401)
	b.unready.Store(true)
	r.await(b, false)
	pods := watchAs("agent", "/api/v1/pods?fieldSelector=")
	b.unready.Store(false)
	r.await(b, true)
	a.kill()
	services.want(t, "MODIFIED", store.put("services", "shop", "web", 10))
	pods.want(t, "MODIFIED", store.put("pods", "shop", "web", 10))
	services.Close()
	pods.Close()
	eventually(t, "no request to hold room", func() bool { return r.handler.room.FullOfWatches() == 0 && r.handler.watches.open.Load() == 0 })
}

func TestAWatchFromFarBackIsAskedFromThePresentAndMissesNothing(t *testing.T) {
	t.Parallel()
	store := newMockStore()
	serve := store.apiserver()
	var beforeAnswer atomic.Pointer[func()]
	r := before(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Remote-User") != "" {
			if hook := beforeAnswer.Swap(nil); hook != nil {
				(*hook)()
			}
		}
		serve(w, r)
	})
	node := r.node()
	kept := node.watch(namedSecret+"kept", firstVersion)
	r.awaitServed(store, 1)
	changeKept := func() int {
		version := store.put("secrets", "shop", "kept", 10)
		kept.want(t, "MODIFIED", version)
		return version
	}
	first, dropped := changeKept(), store.put("secrets", "shop", "dropped", 10) // of which the feed keeps no frame, since nobody watches it
	for i := range 300 {
		store.put("secrets", "other", fmt.Sprint(i), 10)
	}
	present := changeKept()
	wantAskedFrom := func(version int) {
		t.Helper()
		last := locked(store, func() string { return store.asked[len(store.asked)-1] })
		if !strings.Contains(last, fmt.Sprint("resourceVersion=", version)) {
			t.Errorf("the apiserver was asked %s, and not from %d", last, version)
		}
	}

	again := node.watch(namedSecret+"kept", firstVersion)
	wantAskedFrom(present)
	again.want(t, "MODIFIED", first)
	again.want(t, "MODIFIED", present)
	node.watch(namedSecret+"dropped", firstVersion).want(t, "MODIFIED", dropped)
	wantAskedFrom(firstVersion)

	var raced atomic.Int64
	beforeAnswer.Store(new(func() {
		raced.Store(int64(store.put("secrets", "shop", "raced", 10)))
		changeKept() // so the feed has passed that change, and dropped it
	}))
	late := node.watch(namedSecret+"raced", firstVersion)
	late.want(t, "MODIFIED", int(raced.Load()))
	wantAskedFrom(firstVersion)

	store.forbid(nodeA)
	node.call("GET", fmt.Sprint(namedSecret, "kept&watch=true&resourceVersion=", firstVersion), "").want(t, 403)
}

func TestAQuestionWhoseAnswerGoesOnIsCanceled(t *testing.T) {
	t.Parallel()
	serve := newMockStore().apiserver()
	var canceled atomic.Bool
	r := before(t, func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("labelSelector") {
			serve(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(make([]byte, 1<<20))
		<-r.Context().Done()
		canceled.Store(true)
	})
	r.node().call("GET", allServices, "").want(t, 200)
	eventually(t, "the apiserver's slot to be free", canceled.Load)
}
