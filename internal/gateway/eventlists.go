package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/internal/gateway/apicall"
)

// kubectl asks for five pages a second at most, and prints nothing until it has all, so in a flood its user would wait for minutes.
// See journal/the-on-call-view.md.
const (
	kubectlPage, kubectlPace = "500", time.Second / 5
	// A list is refused if it has more pages to come than this, and they would take longer than this.
	fewEventPages, longestEventList = 10, 15 * time.Second
	listHeadBytes                   = 2 << 10
)

var continueInJSON = regexp.MustCompile(`^[^\[]*"continue":\s*"([^"]+)"`)

// continueToken reads the start of a list, where an apiserver writes the metadata. It returns "" for the last page.
func continueToken(head []byte) string {
	envelope, isProtobuf := bytes.CutPrefix(head, []byte("k8s\x00"))
	if !isProtobuf {
		if found := continueInJSON.FindSubmatch(head); found != nil {
			return string(found[1])
		}
		return ""
	}
	_, _, kindBytes := protowire.ConsumeField(envelope)
	list := envelope[min(max(kindBytes, 0)+1, len(envelope)):] // after its tag
	_, lengthBytes := protowire.ConsumeVarint(list)
	list = list[max(lengthBytes, 0):]
	_, _, metadataBytes := protowire.ConsumeField(list)
	var onlyMetadata metav1.List
	_ = onlyMetadata.Unmarshal(list[:max(metadataBytes, 0)]) // which leaves it empty if the head is cut short
	return onlyMetadata.Continue
}

// isKubectlsEventPage reports whether a request is for Events, in kubectl's default pages.
func (r *handled) isKubectlsEventPage(out *http.Request) bool {
	return r.Kind == apicall.List && strings.HasSuffix(r.path, "/events") && strings.HasPrefix(out.UserAgent(), "kubectl/") && out.URL.Query().Get("limit") == kubectlPage
}

// refuseLongEventList judges by one page how long the rest of its list would take, and says what to ask instead if that is too long.
// It returns nil if it cannot tell. The page, which must not be compressed, can then still be read.
func (r *handled) refuseLongEventList(out *http.Request, page *http.Response, took time.Duration) *apierrors.StatusError {
	next := continueToken(peek(page, listHeadBytes))
	if next == "" {
		return nil
	}
	left := r.eventsFrom(out, next)
	if left == 0 {
		return nil
	}
	passed := r.eventsFrom(out, out.URL.Query().Get("continue")) - left // with a selector, more than the page holds
	if passed <= 0 {
		return nil
	}
	pages := left / passed
	rest := time.Duration(pages) * max(took, kubectlPace)
	if pages <= fewEventPages || rest <= longestEventList {
		return nil
	}
	return apierrors.NewTooManyRequests(fmt.Sprintf("this list has %d more Events to read, which would take about %v. "+
		"`keyspace top` names the namespace and the workload that flood. Ask for one object's Events, with `kubectl describe` or `kubectl events --for`, "+
		"or for another namespace's. To wait for all of them, add --chunk-size=5000", left, rest.Round(time.Second)), 0)
}

// eventsFrom asks an apiserver, as the caller, how many Events a list has yet to pass from a token on. It returns 0 if it is not told.
func (r *handled) eventsFrom(out *http.Request, token string) int64 {
	count := out.Clone(out.Context())
	count.URL.RawQuery = url.Values{"limit": {"1"}, "continue": {token}}.Encode() // with a selector, an apiserver would not say
	count.Header.Set("Accept", "application/json")
	response, _, err := r.apiservers.Send(count, r.Kind, r.caller, nil)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	var list struct{ Metadata metav1.ListMeta }
	err = json.NewDecoder(response.Body).Decode(&list)
	if err != nil || list.Metadata.RemainingItemCount == nil {
		return 0
	}
	return 1 + *list.Metadata.RemainingItemCount
}
