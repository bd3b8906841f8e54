package direct

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/objects"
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

// openTo reports whether a user is a node, and for a Lease the one whose that is.
func (t target) openTo(user string) bool {
	node, ok := strings.CutPrefix(user, clearance.NodePrefix)
	return ok && node != "" && (t.op.Resource() == clearance.Events || t.name == node)
}

// targetOf takes only the paths that client-go writes.
func targetOf(method, path string) (t target, ok bool) {
	if name, ok := strings.CutPrefix(path, leasesPath+core.NamespaceNodeLease+"/leases/"); ok {
		if t = (target{clearance.UpdateLease, core.NamespaceNodeLease, name}); method == http.MethodGet {
			t.op = clearance.GetLease
		}
		return t, (method == http.MethodPut || method == http.MethodGet) && !strings.Contains(name, "/")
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

// shortestTimeout leaves an apiserver to say what becomes of a request that has hardly any time.
const shortestTimeout = time.Second

// options are what a request's headers and query say.
type options struct {
	contentType, userAgent string
	json                   bool          // is wanted in the answer
	timeout                time.Duration // or 0
}

// readQuery reports whether a query asks for nothing that needs an apiserver. It must follow readHeaders.
func (o *options) readQuery(query string) (ok bool) {
	for last := ""; query != ""; {
		var pair string
		pair, query, _ = strings.Cut(query, "&")
		name, value, _ := strings.Cut(pair, "=")
		switch name {
		case "fieldManager": // which takes the place of the user agent's name
			o.userAgent, ok = value, value != "" && url.QueryEscape(value) == value
		case "fieldValidation": // makes no difference, since a body with an unknown field is declined
			ok = value == metav1.FieldValidationIgnore || value == metav1.FieldValidationWarn || value == metav1.FieldValidationStrict
		case "timeout":
			o.timeout, _ = time.ParseDuration(value) // or 0
			ok = o.timeout >= shortestTimeout && url.QueryEscape(value) == value
		default:
			ok = false
		}
		if !ok || name <= last { // client-go sorts them, and repeats none
			return false
		}
		last = name
	}
	return true
}

// readHeaders reports whether the headers ask for nothing but the object, in protobuf or in JSON.
func (o *options) readHeaders(fields []h2.Field) bool {
	const mostFields = 32
	for i, field := range fields {
		name := field.Name
		if i > mostFields || slices.ContainsFunc(fields[:i], func(f h2.Field) bool { return f.Name == name }) ||
			strings.HasPrefix(name, "impersonate-") || name == "content-encoding" || name == "upgrade" || name == "origin" || name == "audit-id" {
			return false
		}
	}
	o.contentType, o.userAgent = h2.Value(fields, "content-type"), h2.Value(fields, "user-agent")
	first, second, several := strings.Cut(h2.Value(fields, "accept"), ",")
	o.json = first != runtime.ContentTypeProtobuf
	known := func(mediaType string) bool {
		return mediaType == runtime.ContentTypeProtobuf || mediaType == runtime.ContentTypeJSON
	}
	open := func(mediaType string) bool { return mediaType == "" || mediaType == "*/*" }
	second = strings.TrimPrefix(second, " ")
	return known(first) && (known(second) || open(second)) || open(first) && !several
}

var answers = sync.Pool{New: func() any { return new(apicall.Answer) }}

func (w *write) successCode() int {
	if w.op.Creates() {
		return http.StatusCreated
	}
	return http.StatusOK
}

func (w *write) reply(revision int64) {
	if w.record == nil {
		w.sendObject(revision)
		return
	}
	response := func(omitManagedFields bool) []byte { return w.result.Reply(revision).JSON(omitManagedFields) }
	w.afterRecords(metav1.Status{Code: int32(w.successCode())}, response, func() { w.sendObject(revision) })
}

func (w *write) sendObject(revision int64) {
	a := answers.Get().(*apicall.Answer)
	defer answers.Put(a)
	a.Status = w.successCode()
	a.Body = w.result.AppendReply(a.Body[:0], revision, w.json)
	w.table.copies.put(w.key, store.Copy{Value: w.result.Value, Revision: revision}) // whoever takes it may overwrite it
	w.describe(a)
	w.send(Answered, *a)
}

func (w *write) refuse(refusal *apierrors.StatusError) {
	a := apicall.Answer{Status: int(refusal.ErrStatus.Code), Body: objects.AppendRefusal(nil, refusal, w.json)}
	w.describe(&a)
	w.fail(Answered, refusal, a)
}

// describe gives an answer the headers for its body.
func (w *write) describe(a *apicall.Answer) {
	contentType := runtime.ContentTypeProtobuf
	if w.json {
		contentType = runtime.ContentTypeJSON
	}
	a.Fields = append(a.Fields[:0], h2.Field{Name: "content-type", Value: contentType}, apicall.NoCache, h2.Field{Name: "content-length", Value: strconv.Itoa(len(a.Body))})
}
