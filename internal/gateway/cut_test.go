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
		"after its one object":   {pods + "&fieldSelector=metadata.name%3Da", added, false},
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
