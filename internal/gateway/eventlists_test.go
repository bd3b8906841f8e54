package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
)

// listEvents answers for a namespace that is named by its number of Events. The selector is how many of those a page passes.
func listEvents(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	all, _ := strconv.Atoi(strings.Split(r.URL.Path, "/")[4])
	from, _ := strconv.Atoi(query.Get("continue"))
	passed, _ := strconv.Atoi(query.Get("fieldSelector"))
	switch {
	case query.Get("limit") == "1":
		fmt.Fprintf(w, `{"metadata":{"continue":"%d","remainingItemCount":%d},"items":[{}]}`, from+1, all-from-1)
	case from+passed < all:
		fmt.Fprintf(w, `{"metadata":{"continue":"%d"},"items":["%s"]}`, from+passed, strings.Repeat("e", 9000))
	default:
		fmt.Fprintf(w, `{"metadata":{},"items":[{"continue":"1"},"%s"]}`, strings.Repeat("e", 9000))
	}
}

func TestKubectlIsToldWhatToAskInsteadOfAFloodsEvents(t *testing.T) {
	t.Parallel()
	const kubectl, flood = "User-Agent: kubectl/v1.34.3", "/api/v1/namespaces/1000000/events?"
	admin := before(t, listEvents).client(nil)
	for query, left := range map[string]string{"fieldSelector=500": "999500", "fieldSelector=5000": "995000", "fieldSelector=500&continue=500000": "499500"} {
		got := admin.call("GET", flood+"limit=500&"+query, "", kubectl, token("admin", 0))
		if got.want(t, 429); got.header.Get("Retry-After") != "" || !strings.Contains(got.body, left+" more Events") {
			t.Errorf("%s gave %v", query, got)
		}
	}
	for _, call := range [][2]string{
		{"/api/v1/namespaces/5000/events?limit=500&fieldSelector=500", kubectl},
		{flood + "limit=500&fieldSelector=100000", kubectl},
		{flood + "limit=500&fieldSelector=1000000", kubectl},
		{flood + "limit=500&fieldSelector=500&continue=995000", kubectl},
		{flood + "limit=5000&fieldSelector=5000", kubectl},
		{flood + "limit=500&fieldSelector=500", "User-Agent: exporter/v1"},
		{"/api/v1/namespaces/1000000/pods?limit=500&fieldSelector=500", kubectl},
	} {
		got := admin.call("GET", call[0], "", call[1], token("admin", 0))
		if got.want(t, 200); !strings.HasPrefix(got.body, `{"metadata"`) || !strings.HasSuffix(got.body, strings.Repeat("e", 9000)+`"]}`) {
			t.Errorf("the page of %v is not whole", call)
		}
	}
}

func TestAListsTokenIsReadFromAnyStartOfItsProtobuf(t *testing.T) {
	for _, want := range []string{"", "next"} {
		list := corev1.EventList{Items: []corev1.Event{{Message: strings.Repeat("e", 300)}}}
		list.ResourceVersion, list.Continue = "7", want
		envelope := runtime.Unknown{TypeMeta: runtime.TypeMeta{APIVersion: "v1", Kind: "EventList"}, Raw: must(list.Marshal())}
		whole := append([]byte("k8s\x00"), must(envelope.Marshal())...)
		for cut := range whole {
			if got := continueToken(whole[:cut]); got != want && (got != "" || cut > 50) {
				t.Fatalf("the first %d bytes give %q, not %q", cut, got, want)
			}
		}
	}
}
