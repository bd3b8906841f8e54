package resume

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/watchstream"
)

// After a clean end, a client resumes from its last event. It would miss others if that was among initial events, which come in no order
// of versions, or among Events that have expired together. So a watch that is cut there ends with status 410, and its caller lists again.

// ErrUnsafeCut is the failure of a watch whose frames could no longer be followed, and that must therefore not end cleanly.
var ErrUnsafeCut = errors.New("the watch is cut where its caller may not be able to resume it")

// SafeToCutAnywhere reports whether the caller of a watch can resume from any of its events.
func SafeToCutAnywhere(uri string) bool { return parse(uri).safeToCutAnywhere() }

func (r request) safeToCutAnywhere() bool {
	return r.ofOneObject() || !r.ofEvents() && !r.beginsWithEveryObject()
}

func (r request) call() apicall.Call { return apicall.Of(http.MethodGet, r.path, "") }

func (r request) ofEvents() bool { return r.call().Resource == "events" }

// ofOneObject is false for a selector with no namespace, since each namespace may have an object of that name.
func (r request) ofOneObject() bool {
	call := r.call()
	return call.Name != "" || call.Namespace != "" && strings.HasPrefix(r.query.Get("fieldSelector"), "metadata.name=")
}

// safeToCut reports whether a caller can resume from the last event that it has had.
func (p *progress) safeToCut(uri string) bool {
	if !p.any || p.notOnlyAdded && !p.place.Partway() { // as for most, and so before any parsing
		return true
	}
	r := parse(uri)
	amongExpired, amongInitial := p.place.Partway() && r.ofEvents(), !p.notOnlyAdded && r.beginsWithEveryObject()
	return r.ofOneObject() || !amongExpired && !amongInitial
}

// ListAgain returns a frame that ends a watch, and has its caller list again.
func ListAgain(encoding watchstream.Encoding) []byte {
	status := apierrors.NewResourceExpired("the gateway has ended the watch where it cannot be resumed").ErrStatus
	status.TypeMeta = metav1.TypeMeta{APIVersion: "v1", Kind: "Status"}
	object, _ := json.Marshal(status) // none of these can fail to be written
	if encoding == watchstream.Protobuf {
		raw, _ := status.Marshal()
		envelope, _ := (&runtime.Unknown{TypeMeta: runtime.TypeMeta{APIVersion: status.APIVersion, Kind: status.Kind}, Raw: raw}).Marshal()
		object = append([]byte("k8s\x00"), envelope...)
	}
	return encoding.AppendFrame(nil, watch.Error, object)
}
