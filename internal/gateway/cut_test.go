package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes/scheme"

	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/watchstream"
)

func namedEvent(kind, name string, version int) string {
	return fmt.Sprintf(`{"type":%q,"object":{"metadata":{"name":%q,"resourceVersion":"%d"}}}`+"\n", kind, name, version)
}

func isListAgain(frame []byte) bool {
	event, err := watchstream.JSON.Read(frame)
	var status metav1.Status
	return err == nil && runtime.DecodeInto(scheme.Codecs.UniversalDecoder(), event.Object, &status) == nil && apierrors.IsResourceExpired(apierrors.FromObject(&status))
}

func TestAWatchEndsCleanlyOnlyWhereItsCallerCanResume(t *testing.T) {
	t.Parallel()
	const events, pods = "/api/v1/events?watch=true&resourceVersion=1", "/api/v1/pods?watch=true"
	added, deleted := namedEvent("ADDED", "a", 5), namedEvent("DELETED", "a", 5)
	cases := map[string]struct {
		uri, sent string
		mustList  bool
	}{
		"among expired Events":   {events, deleted, true},
		"after a later Event":    {events, deleted + namedEvent("ADDED", "b", 6), false},
		"after a bookmark":       {events, deleted + namedEvent("BOOKMARK", "", 5), false},
		"after a pod's deletion": {pods + "&resourceVersion=1", deleted, false},
		"among initial events":   {pods, added, true},
		"after initial events":   {pods, added + namedEvent("MODIFIED", "a", 6), false},
		"after its one object":   {"/api/v1/namespaces/n/pods?watch=true&fieldSelector=metadata.name%3Da", added, false},
		"among namesakes":        {pods + "&fieldSelector=metadata.name%3Da", added, true},
	}
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		r := before(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, cases[r.UserAgent()].sent)
			hang(w, r)
		})
		watches := map[string]*bufio.Reader{}
		for name, c := range cases {
			watches[name] = bufio.NewReader(speaking(r.node()).open(c.uri, "User-Agent: "+name))
			for want := range strings.Lines(c.sent) {
				if got, _ := watches[name].ReadString('\n'); got != want {
					t.Fatalf("a watch brings %q, not %q", got, want)
				}
			}
		}
		go r.front.Shutdown(t.Context())
		for name, c := range cases {
			rest, err := io.ReadAll(watches[name])
			if err != nil || c.mustList && !isListAgain(rest) || !c.mustList && len(rest) > 0 {
				t.Errorf("%s a watch ends with %q and %v", name, rest, err)
			}
		}
	})
}

func TestAWatchOfEventsThatLosesItsUnreadBytesShowsTheBreak(t *testing.T) {
	t.Parallel()
	r := before(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		for i := range 20_000 {
			fmt.Fprint(w, namedEvent("DELETED", fmt.Sprint(i), 5))
		}
	})
	for account := uint64(0); r.handler.room.Take(room.Claim{Account: account, Use: room.UnreadWatch, Bytes: 64 << 10}); {
		account++
	}
	body := r.slowNode(0).open("/api/v1/events?watch=true&resourceVersion=1")
	defer body.Close()
	eventually(t, "the watch to be cut", func() bool { return r.slowWatches() == 1 })
	if _, err := io.ReadAll(body); err == nil {
		t.Error("the watch ended cleanly among one version's deletions")
	}
}

func TestAWatchThatCannotRewindGoesOnAfterItsDeletionUnlessItIsOfEvents(t *testing.T) {
	t.Parallel()
	const tooOld = `{"type":"ERROR","object":{"kind":"Status","apiVersion":"v1","message":"too old resource version: 4 (5)","reason":"Expired","code":410}}` + "\n"
	next := namedEvent("ADDED", "b", 6)
	for name, c := range map[string]struct{ deletion, rewound string }{
		"a table":       {namedEvent("DELETED", "", 5), strings.Replace(namedEvent("DELETED", "", 5), `"metadata"`, `"columnDefinitions":[],"metadata"`, 1)},
		"short history": {namedEvent("DELETED", "a", 5), tooOld},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := before(t, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Content-Type", "application/json")
				from := r.URL.Query().Get("resourceVersion")
				fmt.Fprint(w, map[string]string{"1": c.deletion, "4": c.rewound, "5": next}[from])
				if from == "1" {
					_ = http.NewResponseController(w).Flush() // the caller's read shows a failure
					panic(http.ErrAbortHandler)
				}
				hang(w, r)
			})
			for _, resource := range []string{"pods", "events"} {
				watch := bufio.NewReader(r.node().open("/api/v1/" + resource + "?watch=true&timeoutSeconds=300&resourceVersion=1"))
				first, _ := watch.ReadString('\n')
				second, _ := watch.ReadString('\n')
				if first != c.deletion || resource == "pods" && second != next || resource == "events" && !isListAgain([]byte(second)) {
					t.Errorf("a watch of %s brings %q and %q", resource, first, second)
				}
			}
		})
	}
}
