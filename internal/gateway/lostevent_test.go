package gateway

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	core "k8s.io/api/core/v1"
	"k8s.io/client-go/kubernetes/scheme"
	typed "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/record"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// The recorder is the one that kubelets use. It sends one Event at a time, so the second's arrival shows that it is done with the first.
func TestARecorderRepeatsAnEventWhoseAnswerIsLost(t *testing.T) {
	t.Parallel()
	repeats := func(throughGateway bool) bool {
		var firsts, seconds atomic.Int64
		r := newRig(t)
		a := r.apiserver(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if strings.Contains(string(body), "SecondReason") {
				seconds.Add(1)
			} else if strings.Contains(string(body), "FirstReason") && firsts.Add(1) == 1 {
				panic(http.ErrAbortHandler)
			}
			w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
			_, _ = w.Write(body)
		})
		host := a.URL
		if throughGateway {
			host = "https://" + r.start(a).address
		}
		events := must(typed.NewForConfig(&rest.Config{Host: host, Transport: r.node().Transport})).Events("")
		broadcaster := record.NewBroadcaster(record.WithSleepDuration(time.Millisecond))
		defer broadcaster.Shutdown()
		broadcaster.StartRecordingToSink(&typed.EventSinkImpl{Interface: events})
		recorder := broadcaster.NewRecorder(scheme.Scheme, core.EventSource{Component: "kubelet"})
		for _, reason := range []string{"FirstReason", "SecondReason"} {
			recorder.Event(&core.ObjectReference{Kind: "Pod", Namespace: "shop", Name: "web"}, core.EventTypeNormal, reason, "")
		}
		eventually(t, "the second Event", func() bool { return seconds.Load() > 0 })
		if firsts.Load() == 0 {
			t.Fatal("the first Event never arrived")
		}
		return firsts.Load() > 1
	}
	if !repeats(false) {
		t.Error("it is dropped with no gateway too")
	}
	var dropped error
	if !repeats(true) {
		dropped = errors.New("the recorder has given it up")
	}
	knownbug.Shows(t, "an Event is dropped if its apiserver fails before it answers", dropped)
}
