package fleet

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheAuditSaysHowAWatchDiffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := &informer{mirror: mirror{selection: listedMirror().selection, notes: new(notebook)}, synced: make(chan struct{})}
		i.attempt.server, i.state.closedAt = "gateway", time.Now()
		began := time.Now()
		// The store changes between any two looks.
		look := func(version int, want string) {
			t.Helper()
			time.Sleep(time.Second)
			list := List{int64(version), []Summary{summarize(settings("mine", version, version))}}
			l := i.audit(Snapshot{Asked: time.Now(), Lists: map[Scope]List{{"configmaps", "shop"}: list}})
			if (l == nil) != (want == "") || l != nil && (l.state != want || l.since.After(began.Add(time.Second))) {
				t.Errorf("at version %d the audit finds %+v, want %q since the first look", version, l, want)
			}
			if l != nil && (Finding{State: l.state}.countedAs() == StaleWatches) != i.closedSince().IsZero() {
				t.Errorf("a watch that is %q is counted among the %s", l.state, Finding{State: l.state}.countedAs())
			}
			time.Sleep(time.Second)
		}
		look(21, "never listed, not refused")
		_ = i.Replace([]any{settings("mine", 19, 20)}, "19")
		close(i.synced)
		i.attempt.note(&http.Response{StatusCode: http.StatusTooManyRequests, Status: "429"}, nil)
		look(22, "closed, refused with 429")
		i.noteOpen()
		look(23, "open and behind, at gateway")
		_ = i.Bookmark("20")
		look(24, "open and behind, with bookmarks, at gateway")
		_ = i.Update(settings("mine", 21, 21))
		look(25, "")
		if wrong := i.notes.take().Wrong; len(wrong) > 0 {
			t.Error(wrong)
		}
	})
}

func TestAnAttemptKnowsItsServerAndItsRefusal(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	var a attempt
	request, _ := http.NewRequestWithContext(a.follow(context.Background()), http.MethodGet, server.URL, nil)
	answer, err := notingTransport{server.Client().Transport}.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if at, failure := a.latest(); at != server.Listener.Addr().String() || failure != "refused with 404 Not Found" {
		t.Errorf("the attempt was at %q, and %q", at, failure)
	}
}
