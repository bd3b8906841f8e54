package direct

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/store"
)

const (
	corePath   = "/api/v1/namespaces/"
	seriesPath = "/apis/events.k8s.io/v1/namespaces/"
	leasesPath = "/apis/coordination.k8s.io/v1/namespaces/"
)

// A target is what a request writes.
type target struct {
	op              clearance.Op
	namespace, name string
}

// targetOf takes only the paths that client-go writes, and of the Leases only the node's own.
func targetOf(user, method, path string) (t target, ok bool) {
	node, ok := strings.CutPrefix(user, clearance.NodePrefix)
	if !ok || node == "" {
		return t, false
	}
	if name, ok := strings.CutPrefix(path, leasesPath+core.NamespaceNodeLease+"/leases/"); ok {
		return target{clearance.UpdateLease, core.NamespaceNodeLease, name}, method == http.MethodPut && name == node && !strings.Contains(name, "/")
	}
	create, patch := clearance.CreateEvent, clearance.PatchEvent
	rest, ok := strings.CutPrefix(path, corePath)
	if !ok {
		create, patch = clearance.CreateSeries, clearance.PatchSeries
		rest, ok = strings.CutPrefix(path, seriesPath)
	}
	namespace, rest, _ := strings.Cut(rest, "/")
	if method == http.MethodPost {
		return target{create, namespace, ""}, ok && rest == "events"
	}
	name, named := strings.CutPrefix(rest, "events/")
	return target{patch, namespace, name}, ok && named && method == http.MethodPatch && name != "" && !strings.Contains(name, "/")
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

// headers are those that a write depends on.
type headers struct {
	contentType, userAgent string
	json                   bool // is wanted in the answer
}

// plainHeaders reports whether the headers ask for nothing but the object, in protobuf or in JSON.
func plainHeaders(fields []h2.Field) (h headers, ok bool) {
	const mostFields = 32
	for i, field := range fields {
		name := field.Name
		if i > mostFields || slices.ContainsFunc(fields[:i], func(f h2.Field) bool { return f.Name == name }) ||
			strings.HasPrefix(name, "impersonate-") || name == "content-encoding" || name == "upgrade" || name == "origin" || name == "audit-id" {
			return h, false
		}
	}
	h.contentType, h.userAgent = h2.Value(fields, "content-type"), h2.Value(fields, "user-agent")
	switch h2.Value(fields, "accept") {
	case runtime.ContentTypeProtobuf, runtime.ContentTypeProtobuf + ", */*", runtime.ContentTypeProtobuf + "," + runtime.ContentTypeJSON:
		return h, true
	case runtime.ContentTypeJSON, runtime.ContentTypeJSON + ", */*", "*/*", "":
		h.json = true
		return h, true
	default:
		return h, false
	}
}

var answers = sync.Pool{New: func() any { return new(apicall.Answer) }}

func (w *write) reply(revision int64) {
	a := answers.Get().(*apicall.Answer)
	defer answers.Put(a)
	contentType := runtime.ContentTypeProtobuf
	if w.json {
		contentType = runtime.ContentTypeJSON
	}
	if a.Status = http.StatusOK; w.op.Creates() {
		a.Status = http.StatusCreated
	}
	a.Body = w.result.AppendReply(a.Body[:0], revision, w.json)
	a.Fields = append(a.Fields[:0], h2.Field{Name: "content-type", Value: contentType}, apicall.NoCache, h2.Field{Name: "content-length", Value: strconv.Itoa(len(a.Body))})
	w.done(Answered, *a)
}
