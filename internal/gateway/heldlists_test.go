package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// connected returns the client once it has reached an apiserver. On starved cores a first handshake can time out.
func (c client) connected() client {
	eventually(c.rig.t, "a connection", func() bool { return c.call("GET", "/api", "").status == http.StatusOK })
	return c
}

func TestNodesListsLeaveRoomForTheOperators(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.options.Memory = 32 << 20
	r.start(r.apiserver(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/configmaps") {
			hang(w, r) // as a large answer does on a full link
		}
	}))
	operator := r.client(issue(r.ca, time.Hour, "operator", "system:masters")).connected()
	operator.call("GET", "/api/v1/namespaces/empty/pods", "").want(t, 200)
	eventually(t, "an empty room", func() bool { return r.handler.room.Full() == 0 })
	for i, status := 0, http.StatusOK; status != http.StatusTooManyRequests; i++ {
		node := r.slowNode(i).connected()
		response := must(node.RoundTrip(node.request("GET", "/api/v1/namespaces/shop/configmaps?fieldSelector=metadata.name%3Dlarge", nil))) //nolint:bodyclose // it is, below
		defer response.Body.Close()
		if status = response.StatusCode; status != http.StatusOK && status != http.StatusTooManyRequests || i == 100 {
			t.Fatalf("node %d's list got %d", i, status)
		}
	}
	operator.call("GET", otherPath, "").want(t, 200)
	var refused error
	if got := operator.call("GET", "/api/v1/namespaces/empty/pods", ""); got.status == http.StatusTooManyRequests {
		refused = errors.New("a list of an empty namespace gets 429")
	} else {
		got.want(t, 200)
	}
	knownbug.Shows(t, "nodes' lists of large ConfigMaps take the operator's room", refused)
}

func TestASlowMetricsAPIHoldsUpNoListOfPods(t *testing.T) {
	t.Parallel()
	const users = 4
	ctx, leave := context.WithCancel(t.Context())
	var reached atomic.Int64
	r := before(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/apis/metrics.k8s.io/") {
			reached.Add(1)
			defer reached.Add(-1)
			hangUntilAllLeave(ctx, r)
		}
	})
	var all sync.WaitGroup
	defer all.Wait()
	defer leave()
	for i := range users {
		user := r.client(issue(r.ca, time.Hour, fmt.Sprint("user-", i))).connected()
		all.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				user.do(user.request("GET", "/apis/metrics.k8s.io/v1beta1/pods", nil).WithContext(ctx))
			}
		})
	}
	operator := r.client(issue(r.ca, time.Hour, "operator", "system:masters")).connected()
	eventually(t, "the lists of metrics to arrive", func() bool { return reached.Load() == users })
	operator.call("GET", "/apis/apps/v1/deployments", "").want(t, 200)

	answered := make(chan answer, 1)
	all.Go(func() { answered <- operator.do(operator.request("GET", "/api/v1/pods", nil).WithContext(ctx)) })
	var held error
	eventually(t, "the list of pods to wait, or be answered", func() bool {
		if r.handler.lists.Stats().Waiting > 0 {
			held = errors.New("it waits for the lists of metrics")
		}
		return held != nil || len(answered) > 0
	})
	if held == nil {
		if got := <-answered; got.status == http.StatusTooManyRequests {
			held = errors.New("it gets 429")
		} else {
			got.want(t, 200)
		}
	}
	knownbug.Shows(t, "a slow metrics API stops lists of pods", held)
}

func TestAListThatIsNotReadEndsAtTheAPIServerWithItsTurn(t *testing.T) {
	t.Parallel()
	var running atomic.Int64
	r := before(t, func(w http.ResponseWriter, r *http.Request) {
		running.Add(1)
		defer running.Add(-1)
		answerEndlesslyToGets(w, r)
	})
	user := r.client(issue(r.ca, time.Hour, "user"))
	user.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 10_000}
	body := user.connected().open("/api/v1/pods")
	eventually(t, "the list to lose its turn", func() bool { return r.handler.lists.Stats().UnderWay == 0 })
	time.Sleep(time.Second) // in which a cancellation would arrive
	var uncounted error
	if running.Load() > 0 {
		uncounted = errors.New("the apiserver still works on a list that the gate no longer counts")
	}
	body.Close()
	eventually(t, "the list to end once its caller has left", func() bool { return running.Load() == 0 })
	knownbug.Shows(t, "stalled readers pass the gate for lists", uncounted)
}
