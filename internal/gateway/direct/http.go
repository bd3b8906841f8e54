package direct

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/objects"
	"example.com/keyspace.git/internal/gateway/store"
)

const (
	corePath   = "/api/v1/namespaces/"
	leasesPath = "/apis/coordination.k8s.io/v1/namespaces/"
)

// A Target is what a request writes.
type Target struct {
	op              clearance.Op
	namespace, name string
}

// targetOf takes only the paths that client-go writes, and of the Leases only the node's own.
func targetOf(user, method, path string) (t Target, ok bool) {
	node, ok := strings.CutPrefix(user, clearance.NodePrefix)
	if !ok || node == "" {
		return t, false
	}
	if name, ok := strings.CutPrefix(path, leasesPath+core.NamespaceNodeLease+"/leases/"); ok {
		return Target{clearance.UpdateLease, core.NamespaceNodeLease, name}, method == http.MethodPut && name == node && !strings.Contains(name, "/")
	}
	rest, ok := strings.CutPrefix(path, corePath)
	namespace, rest, _ := strings.Cut(rest, "/")
	if method == http.MethodPost {
		return Target{clearance.CreateEvent, namespace, ""}, ok && rest == "events"
	}
	name, named := strings.CutPrefix(rest, "events/")
	return Target{clearance.PatchEvent, namespace, name}, ok && named && method == http.MethodPatch && name != "" && !strings.Contains(name, "/")
}

// plainQuery allows only a timeout, and none that is shorter than a call to the store may take. A kubelet's is 10 s.
func plainQuery(query string) bool {
	if query == "" {
		return true
	}
	text, ok := strings.CutPrefix(query, "timeout=")
	timeout, err := time.ParseDuration(text)
	return ok && err == nil && timeout >= store.Timeout
}

// plainHeaders reports whether the headers ask for nothing but the object, in protobuf or in JSON.
func plainHeaders(header http.Header) (json, ok bool) {
	for name, values := range header {
		if len(values) != 1 || strings.HasPrefix(name, "Impersonate-") || name == "Content-Encoding" || name == "Upgrade" || name == "Origin" || name == "Audit-Id" {
			return false, false
		}
	}
	switch header.Get("Accept") {
	case runtime.ContentTypeProtobuf, runtime.ContentTypeProtobuf + ", */*", runtime.ContentTypeProtobuf + "," + runtime.ContentTypeJSON:
		return false, true
	case runtime.ContentTypeJSON, runtime.ContentTypeJSON + ", */*", "*/*", "":
		return true, true
	default:
		return false, false
	}
}

var (
	replies = sync.Pool{New: func() any { return new([]byte) }}

	contentTypes = map[bool][]string{false: {runtime.ContentTypeProtobuf}, true: {runtime.ContentTypeJSON}}
	cacheControl = []string{"no-cache, private"}
)

func reply(w http.ResponseWriter, op clearance.Op, write objects.Write, revision int64, json bool) {
	body := replies.Get().(*[]byte)
	defer replies.Put(body)
	*body = write.AppendReply((*body)[:0], revision, json)
	header := w.Header()
	header["Content-Type"], header["Cache-Control"], header["Content-Length"] = contentTypes[json], cacheControl, []string{strconv.Itoa(len(*body))}
	if op == clearance.CreateEvent {
		w.WriteHeader(http.StatusCreated)
	}
	_, _ = w.Write(*body) // it fails only if the caller has left
}
