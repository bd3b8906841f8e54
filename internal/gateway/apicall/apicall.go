// Package apicall tells what a request to Kubernetes' API is from its method and URL alone, and words the gateway's own refusals.
package apicall

import (
	"net/http"
	"net/url"
	"strings"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
)

// A Kind is a sort of request that the gateway treats in its own way.
type Kind uint8

// The kinds.
const (
	Other  Kind = iota
	Lease       // reads or writes one node's Lease
	Event       // writes one Event, in either API group
	Status      // writes one object's status
	List
	Watch
	Kinds = int(iota) // how many there are
)

func (k Kind) String() string {
	return [...]string{"other", "lease", "event", "status", "list", "watch"}[k]
}

// A Call is what the gateway knows of a request without reading its body.
type Call struct {
	Kind      Kind
	Namespace string
	Resource  string // without its group
	OfNodes   bool   // it is for Nodes, or for one's status
	OfPods    bool   // likewise
	Name      string // of its object, or empty
	// Streams says that it is for a subresource such as a pod's log, or for a proxy, whose answers can last.
	Streams bool
}

// Of sorts a request. It agrees with kube-apiserver's RequestInfo, and allocates nothing for a Lease or an Event.
func Of(method, path, query string) Call {
	t := parse(path)
	ofCore := t.group == "" && t.verb != "proxy" && (t.subresource == "" || t.subresource == "status")
	call := Call{Namespace: t.namespace, Resource: t.resource, OfNodes: ofCore && t.resource == "nodes", OfPods: ofCore && t.resource == "pods", Name: t.name}
	call.Streams = t.streams()
	reads := method == http.MethodGet
	writes := method == http.MethodPost || method == http.MethodPut || method == http.MethodPatch
	switch {
	case t.resource == "" || t.verb == "proxy":
	case t.verb == "watch":
		if reads {
			call.Kind = Watch
		}
	case writes && t.subresource == "status":
		call.Kind = Status
	case t.subresource != "":
	case reads && t.name == "" && asksToWatch(query):
		call.Kind = Watch
	case reads && t.name == "":
		call.Kind = List
	case writes && t.resource == "events" && (t.group == "" || t.group == "events.k8s.io"):
		call.Kind = Event
	case (reads || writes) && t.resource == "leases" && t.group == "coordination.k8s.io" && t.namespace == core.NamespaceNodeLease:
		call.Kind = Lease
	}
	return call
}

// A target is the parts of a path: /apis/GROUP/VERSION[/VERB][/namespaces/NAMESPACE]/RESOURCE[/NAME[/SUBRESOURCE]].
type target struct{ group, verb, namespace, resource, name, subresource string }

func (t target) streams() bool {
	return t.verb == "proxy" || t.subresource != "" && t.subresource != "status" && t.subresource != "scale"
}

func parse(path string) (t target) {
	rest := strings.Trim(path, "/")
	next := func() (part string) {
		part, rest, _ = strings.Cut(rest, "/")
		return part
	}
	switch next() {
	case "api":
	case "apis":
		t.group = next()
	default:
		return t
	}
	next() // the version
	if t.resource = next(); t.resource == "watch" || t.resource == "proxy" {
		t.verb = t.resource
		t.resource = next()
	}
	t.name, t.subresource = next(), next()
	if t.resource == "namespaces" {
		if t.namespace = t.name; t.subresource != "" && t.subresource != "status" && t.subresource != "finalize" {
			t.resource = t.subresource
			t.name, t.subresource = next(), next()
		}
	}
	return t
}

func asksToWatch(query string) (watch bool) {
	values, _ := url.ParseQuery(query) // the apiserver also skips the pairs that do not parse
	asked := values["watch"]
	_ = runtime.Convert_Slice_string_To_bool(&asked, &watch, nil) // which cannot fail
	return watch
}
