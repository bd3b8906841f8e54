package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/objects"
)

// kubectl prints nothing until it has every page of a list, so in a flood its user would wait for minutes. See journal/the-on-call-view.md.
const (
	kubectlPage = 500 // its default --chunk-size
	// A list is refused if it has more pages than this, and they would take longer than this.
	fewEventPages, longestEventList = 20, 10 * time.Second
)

// refuseLongEventList times one page of the Events that kubectl is about to list, as the caller, and says what to ask instead if all would take too long.
// It returns nil for any other request, and if that page is not given.
func (r *handled) refuseLongEventList(out *http.Request) *apierrors.StatusError {
	if !r.beginsKubectlsEventList(out) {
		return nil
	}
	page := out.Clone(out.Context())
	page.URL.RawQuery = url.Values{"limit": {strconv.Itoa(kubectlPage)}}.Encode() // with a selector, an apiserver would not say how many remain
	page.Header.Del("Accept-Encoding")
	began := time.Now()
	response, _, err := r.apiservers.Send(page, r.Kind, r.caller, nil)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var list struct{ Metadata metav1.ListMeta }
	err = json.NewDecoder(response.Body).Decode(&list)
	if err != nil || list.Metadata.RemainingItemCount == nil {
		return nil
	}
	events := kubectlPage + *list.Metadata.RemainingItemCount
	pages := events / kubectlPage
	whole := time.Since(began) * time.Duration(pages)
	if pages <= fewEventPages || whole <= longestEventList {
		return nil
	}
	return apierrors.NewTooManyRequests(fmt.Sprintf("this list would read %d Events, which could take %v. "+
		"`keyspace top` names the namespace and the workload that flood. Ask for one object's Events, with `kubectl describe` or `kubectl events --for`, "+
		"or for another namespace's. To wait for all of them, add --chunk-size=5000", events, whole.Round(time.Second)), 0)
}

func (r *handled) beginsKubectlsEventList(out *http.Request) bool {
	if r.Kind != apicall.List || !strings.HasSuffix(r.path, "/events") || !strings.HasPrefix(out.UserAgent(), "kubectl/") {
		return false
	}
	query := out.URL.Query()
	selector := query.Get("fieldSelector")
	_, namesObject := objects.About(selector)
	return query.Get("limit") == strconv.Itoa(kubectlPage) && !query.Has("continue") && !namesObject && !strings.Contains(selector, ".name=")
}
