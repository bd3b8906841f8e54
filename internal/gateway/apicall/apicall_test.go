package apicall

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/apiserver/pkg/endpoints/request"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/clientcmd"
	"pgregory.net/rapid"
)

func kindOf(method string, info *request.RequestInfo) Kind {
	writes := slices.Contains([]string{"create", "update", "patch"}, info.Verb)
	switch {
	case !info.IsResourceRequest:
	case method == http.MethodGet && info.Verb == "watch":
		return Watch
	case writes && info.Subresource == "status":
		return Status
	case info.Subresource != "":
	case info.Verb == "list":
		return List
	case writes && info.Resource == "events" && (info.APIGroup == "" || info.APIGroup == "events.k8s.io"):
		return Event
	case (writes || info.Verb == "get") && info.Resource == "leases" && info.APIGroup == "coordination.k8s.io" && info.Namespace == "kube-node-lease":
		return Lease
	}
	return Other
}

func TestRequestsAreSortedAsTheAPIServerSortsThem(t *testing.T) {
	theirs := request.RequestInfoFactory{APIPrefixes: sets.NewString("api", "apis"), GrouplessAPIPrefixes: sets.NewString("api")}
	rapid.Check(t, func(t *rapid.T) {
		one := func(of ...string) string { return rapid.SampledFrom(of).Draw(t, "") }
		for range 100 {
			method := one("GET", "POST", "PUT", "PATCH", "DELETE")
			u := &url.URL{RawQuery: one("", "watch=true", "watch=0", "watch=False", "timeout=1s&watch", "w%61tch=1"), Path: strings.Join([]string{
				one("/api/v1", "/apis/events.k8s.io/v1", "/apis/coordination.k8s.io/v1", "/apis/example.com/v1", "/apis", "/logs/v1"),
				one("", "", "", "/watch", "/proxy"),
				one("/namespaces/kube-node-lease", "/namespaces/events", "", "/namespaces"),
				one("/events", "/leases", "/pods", "/nodes", "/status", ""), one("", "/a", "/events"), one("", "", "/proxy/events", "/status"), one("", "/"),
			}, "")}
			info, err := theirs.NewRequestInfo(&http.Request{Method: method, URL: u})
			ofCore := info.APIGroup == "" && (info.Subresource == "" || info.Subresource == "status") && info.Verb != "proxy"
			streams := info.Verb == "proxy" || info.Subresource != "" && info.Subresource != "status"
			if got, want := Of(method, u.Path, u.RawQuery), (Call{kindOf(method, info), info.Namespace, info.Resource, ofCore && info.Resource == "nodes", ofCore && info.Resource == "pods", info.Name, streams}); err == nil && got != want {
				t.Fatalf("%s %s is %v, want %v", method, u, got, want)
			}
		}
	})
}

func TestClientGoUnderstandsARefusal(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { Shed().Serve(w) }))
	defer server.Close()
	config, err := clientcmd.BuildConfigFromFlags(server.URL, "")
	if err != nil {
		t.Fatal(err)
	}
	err = kubernetes.NewForConfigOrDie(config).CoreV1().RESTClient().Post().Resource("events").MaxRetries(0).Do(t.Context()).Error()
	if seconds, _ := apierrors.SuggestsClientDelay(err); !apierrors.IsTooManyRequests(err) || seconds < 1 || seconds > 3 {
		t.Fatalf("got %v, to be retried after %d s", err, seconds)
	}
}
