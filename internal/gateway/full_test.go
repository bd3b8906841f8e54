package gateway

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/room"
)

// kubeletsWatch is as long as a kubelet's own.
const kubeletsWatch = "/api/v1/namespaces/shop/configmaps?allowWatchBookmarks=true&fieldSelector=metadata.name%3Dkube-root-ca.crt&resourceVersion=1234567890&timeout=45m7s&timeoutSeconds=2707&watch=true"

// nodeNumber returns a node that has connected.
func (r *rig) nodeNumber(i int) client {
	node := r.client(issue(r.ca, time.Hour, fmt.Sprint("system:node:", i), "system:nodes"))
	node.call("GET", "/api", "").want(r.t, 200)
	return node
}

// slowNode returns a node that takes little of an answer which it does not read.
func (r *rig) slowNode(i int) client {
	node := r.client(issue(r.ca, time.Hour, fmt.Sprint("system:node:", i), "system:nodes"))
	node.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 10_000}
	return node
}

// slowWatches returns how many were ended for lack of room.
func (r *rig) slowWatches() float64 {
	var ended dto.Metric
	_ = r.handler.metrics.slowWatches.Write(&ended) // a counter's cannot fail
	return ended.GetCounter().GetValue()
}

// heapOfGateway returns the live bytes that the gateway's code has allocated, by their stacks. It needs a MemProfileRate of 1.
func heapOfGateway() map[[32]uintptr]int64 {
	live := map[[32]uintptr]int64{}
	for range 3 { // the profile is two collections behind
		runtime.GC()
	}
	count, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, count+1000)
	count, _ = runtime.MemProfile(records, false)
	for _, record := range records[:count] {
		frames := runtime.CallersFrames(record.Stack())
		for frame, more := frames.Next(); more; frame, more = frames.Next() {
			if strings.Contains(frame.Function, "/internal/gateway") && !strings.HasSuffix(frame.File, "_test.go") {
				live[record.Stack0] += record.InUseBytes()
				break
			}
		}
	}
	return live
}

func TestAWatchCountsAsWhatItCosts(t *testing.T) {
	const nodes, each = 20, 50
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	r := before(t, hang)
	var clients []client
	for i := range nodes {
		clients = append(clients, r.nodeNumber(i))
	}
	runtime.MemProfileRate = 1
	empty := heapOfGateway()
	for _, node := range clients {
		for range each {
			defer node.open(kubeletsWatch, "Accept: application/vnd.kubernetes.protobuf,application/json", "User-Agent: kubelet/v1.34.3 (linux/amd64) kubernetes/0123456").Close()
		}
	}
	var grown int64
	for stack, bytes := range heapOfGateway() {
		grown += max(0, bytes-empty[stack]) // earlier tests' memory may be freed meanwhile
	}
	costs := grown / (nodes * each)
	counts := int64(r.handler.room.Full()*float64(r.options.Memory/4*3)) / (nodes * each)
	t.Logf("a watch holds %d bytes, and counts as %d", costs, counts)
	if counts < costs || counts > 3*costs {
		t.Error("the count is wrong")
	}
}

func TestAGatewayThatIsFullOfWatchesServesShortRequestsAndSaysSo(t *testing.T) {
	t.Parallel()
	var logged lockedLog
	r := newRig(t)
	r.options.Memory, r.options.Log = 16<<20, logged.logger()
	r.start(r.apiserver(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("watch") {
			hang(w, r)
		}
	}))
	for i, full := 0, false; !full; i++ {
		node := r.nodeNumber(i)
		for range 100 {
			response := must(node.RoundTrip(node.request("GET", kubeletsWatch, nil))) //nolint:bodyclose // it is, below
			defer response.Body.Close()
			full = full || response.StatusCode == http.StatusTooManyRequests
		}
	}
	node := r.node()
	for _, call := range [][2]string{{"PUT", leasePath}, {"POST", eventPath}, {"GET", otherPath}, {"PATCH", "/api/v1/namespaces/shop/pods/a/status"}, {"GET", "/api/v1/namespaces/shop/configmaps"}} {
		node.call(call[0], call[1], "").want(t, 200)
	}
	eventually(t, "the log to say so", func() bool { return logged.has("nearly full") })
	// No other gateway has room, so a load balancer must keep this one.
	if node.call("GET", "/readyz", "").want(t, 200); r.fullness() < 0.99 {
		t.Errorf("its fullness is %v", r.fullness())
	}
}

func TestListsThatFillTheirRoomStopNoWatchOrShortRequest(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.options.Memory = 32 << 20
	r.start(r.apiserver(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/v1/pods" {
			hang(w, r)
		}
	}))
	for i, full := 0, false; !full; i++ {
		node := r.nodeNumber(i)
		response := must(node.RoundTrip(node.request("GET", "/api/v1/pods?fieldSelector=metadata.name%3Da", nil))) //nolint:bodyclose // it is, below
		defer response.Body.Close()
		if full = response.StatusCode == http.StatusTooManyRequests; full && response.Header.Get("Retry-After") == "" {
			t.Error("the refusal has no Retry-After")
		}
	}
	node := r.node()
	node.call("GET", otherPath, "").want(t, 200)
	watch := must(node.RoundTrip(node.request("GET", watchPath, nil))) //nolint:bodyclose // it is, below
	defer watch.Body.Close()
	if watch.StatusCode != http.StatusOK {
		t.Errorf("a watch got %s", watch.Status)
	}
}

func TestWatchesThatAreNotReadAreEndedCleanlyWhenTheirRoomIsFull(t *testing.T) {
	t.Parallel()
	const watches, places = 20, 6
	stream := bytes.Repeat([]byte("0123456789abcdef"), 1<<16)
	r := newRig(t)
	r.options.Memory = 8 << 20
	r.start(r.apiserver(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(stream) }))
	var nodes []client
	for i := range watches / 2 {
		nodes = append(nodes, r.slowNode(i))
	}
	var bodies []io.ReadCloser
	for i := range watches {
		bodies = append(bodies, nodes[i/2].open(watchPath+"&resourceVersion=1"))
	}
	eventually(t, "the excess to be ended", func() bool { return r.slowWatches() == watches-places })
	if r.handler.room.Take(room.Claim{Use: room.UnreadWatch, Bytes: 64 << 10}) {
		t.Error("watches were ended though there was room")
	}
	var reading sync.WaitGroup
	for _, body := range bodies {
		reading.Go(func() {
			if got, err := io.ReadAll(body); err != nil || !bytes.HasPrefix(stream, got) {
				t.Errorf("a watch got %d bytes that are not the stream's first, or %v", len(got), err)
			}
		})
	}
	reading.Wait()
	eventually(t, "the room to be free", func() bool { return r.handler.room.Full() == 0 })
}

func TestAWatchThatIsBehindAtOnceIsNotEndedWithinASecond(t *testing.T) {
	t.Parallel()
	r := before(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 1<<20)) })
	for account := uint64(0); r.handler.room.Take(room.Claim{Account: account, Use: room.UnreadWatch, Bytes: 64 << 10}); {
		account++
	}
	full, began := r.handler.room.Full(), time.Now()
	body := r.slowNode(0).open(watchPath + "&resourceVersion=1")
	defer body.Close()
	eventually(t, "the watch to be cut", func() bool { return r.slowWatches() == 1 })
	_, err := io.ReadAll(body)
	if took := time.Since(began); err != nil || took < time.Second {
		t.Errorf("it ended after %v with %v, so an informer that has had no whole event lists again", took, err)
	}
	eventually(t, "its room to be free", func() bool { return r.handler.room.Full() == full })
}

func TestNodesCallsThatWaitAtAnAPIServerTakeLittleRoom(t *testing.T) {
	t.Parallel()
	const calls = 400 // which would fill the room twice with a window for each answer
	r := newRig(t)
	r.options.Memory = 64 << 20
	free := make(chan struct{})
	a := r.apiserver(func(_ http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/token") {
			<-free
		}
	})
	r.start(a)
	var all sync.WaitGroup
	defer all.Wait()
	defer close(free)
	for i := range 10 {
		node := r.nodeNumber(i)
		for range calls / 10 {
			all.Go(func() { node.call("POST", "/api/v1/namespaces/shop/serviceaccounts/default/token", "{}").want(t, 200) })
		}
	}
	eventually(t, "the calls to arrive", func() bool { return a.served.Load() == calls || t.Failed() })
	r.node().call("POST", eventPath, "a").want(t, 200)
}

func TestNodesAnswersThatAreNotReadStayWithinTheRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.options.Memory = 16 << 20
	r.start(r.apiserver(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 1<<20)) }))
	node, began := r.slowNode(0), []*http.Response{}
	for range 40 {
		response, err := node.RoundTrip(node.request("GET", "/api/v1/namespaces/shop/secrets/large", nil)) //nolint:bodyclose // it is, below
		if err == nil {
			began = append(began, response) //nolint:bodyclose // likewise
		}
	}
	r.node().call("GET", "/api/v1/namespaces/shop/secrets/large", "").want(t, 200)
	var givenUp dto.Metric
	eventually(t, "answers to be given up", func() bool {
		_ = r.handler.metrics.counters[apicall.Other][noRoom].Write(&givenUp) // a counter's cannot fail
		return givenUp.GetCounter().GetValue() >= 20
	})
	for _, response := range began {
		body, err := io.ReadAll(response.Body)
		if err == nil && response.StatusCode == http.StatusOK && len(body) != 1<<20 {
			t.Errorf("an answer ended well after %d bytes", len(body))
		}
		response.Body.Close()
	}
	eventually(t, "the room to be free", func() bool { return r.handler.room.Full() == 0 })
}
