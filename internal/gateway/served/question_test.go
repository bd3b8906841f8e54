package served

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apiserver/pkg/authorization/authorizer"
	"k8s.io/apiserver/pkg/authorization/cel"
	"k8s.io/apiserver/pkg/endpoints/filters"
	"k8s.io/apiserver/pkg/endpoints/request"
	"k8s.io/apiserver/plugin/pkg/authorizer/webhook"
	"k8s.io/apiserver/plugin/pkg/authorizer/webhook/metrics"
	"k8s.io/client-go/rest"
)

func TestNoObjectMatchesAQuestion(t *testing.T) {
	query, _ := url.ParseQuery(Question(""))
	selector, err := labels.Parse(query.Get("labelSelector"))
	if err != nil {
		t.Fatal(err)
	}
	for _, value := range []string{"", "true", "0", "00", "1", "9223372036854775808", "0x-1"} {
		if selector.Matches(labels.Set{questionLabel: value}) {
			t.Errorf("an object whose label is %q matches", value)
		}
	}
	if _, err := labels.ValidatedSelectorFromSet(labels.Set{questionLabel: "-1"}); err == nil || selector.Matches(labels.Set{}) {
		t.Error("a label can be negative, or an object with none matches")
	}
}

// reviewOf returns what an apiserver's own code tells an authorization webhook about a list of Services.
func reviewOf(t *testing.T, query string) string {
	reviews := make(chan []byte, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		review, _ := io.ReadAll(r.Body)
		reviews <- review
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(json.RawMessage(review))
	}))
	defer server.Close()
	hook, err := webhook.New(&rest.Config{Host: server.URL}, "v1", 0, 0, wait.Backoff{Steps: 1}, authorizer.DecisionDeny, nil, "", metrics.NoopAuthorizerMetrics{}, cel.NewDefaultCompiler())
	if err != nil {
		t.Fatal(err)
	}
	paths := request.RequestInfoFactory{APIPrefixes: sets.NewString("api"), GrouplessAPIPrefixes: sets.NewString("api")}
	info, _ := paths.NewRequestInfo(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/services?"+query, nil))
	attributes, _ := filters.GetAuthorizerAttributes(request.WithRequestInfo(t.Context(), info))
	if _, _, err := hook.Authorize(t.Context(), attributes); err != nil {
		t.Fatal(err)
	}
	return string(<-reviews)
}

func TestAWebhookJudgesAQuestionByItsCallersSelectorsAlone(t *testing.T) {
	for _, selector := range labelSelectors {
		query := url.Values{"labelSelector": {selector}}.Encode()
		own, asked := reviewOf(t, query), reviewOf(t, Question(query))
		if own != asked || strings.Contains(own, "labelSelector") != (selector != "") {
			t.Errorf("the caller's list is reviewed as %s, and the question as %s", own, asked)
		}
	}
}
