package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestKubectlIsToldWhatToAskInsteadOfAFloodsEvents(t *testing.T) {
	t.Parallel()
	const kubectl, warnings = "User-Agent: kubectl/v1.34.3", "?limit=500&fieldSelector=type%3DWarning"
	var selected atomic.Int64
	admin := before(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Has("fieldSelector"):
			selected.Add(1)
		case strings.Contains(r.URL.Path, "/secret/"):
			w.WriteHeader(http.StatusForbidden)
		case strings.Contains(r.URL.Path, "/quiet/"):
			fmt.Fprint(w, `{"metadata": {"remainingItemCount": 9000}}`)
		default:
			time.Sleep(10 * time.Millisecond)
			fmt.Fprint(w, `{"metadata": {"remainingItemCount": 999500}}`)
		}
	}).client(nil)
	for _, path := range []string{eventPath, "/api/v1/events", "/apis/events.k8s.io/v1/events"} {
		got := admin.call("GET", path+warnings, "", kubectl, token("admin", 0))
		if got.want(t, 429); got.header.Get("Retry-After") != "" || !strings.Contains(got.body, "1000000 Events") || selected.Load() != 0 {
			t.Errorf("%s gave %v", path, got)
		}
	}
	for i, call := range [][2]string{
		{"/api/v1/namespaces/quiet/events" + warnings, kubectl},
		{"/api/v1/namespaces/secret/events" + warnings, kubectl},
		{eventPath + warnings, "User-Agent: exporter/v1"},
		{eventPath + warnings + "&continue=abc", kubectl},
		{eventPath + "?limit=5000&fieldSelector=type%3DWarning", kubectl},
		{eventPath + "?limit=500&fieldSelector=involvedObject.name%3Dcart", kubectl},
		{eventPath + "?limit=500&fieldSelector=metadata.name%3Dcart.1", kubectl},
		{"/api/v1/pods" + warnings, kubectl},
	} {
		if admin.call("GET", call[0], "", call[1], token("admin", 0)).want(t, 200); selected.Load() != int64(i+1) {
			t.Fatalf("%v was not forwarded once", call)
		}
	}
}
