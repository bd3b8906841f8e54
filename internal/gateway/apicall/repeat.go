package apicall

import (
	"net/http"
	"strings"

	"k8s.io/client-go/kubernetes/scheme"
)

// Repeatable reports whether a 403 proves that a request has had no effect.
//
// An apiserver forbids before it acts. But it passes some requests on, and then answers as their backend has, which may have acted first.
// A backend is the pod, Service or node behind a proxy, or the server of an aggregated API. No path tells such an API from a custom resource,
// so in a group that is not built in, only a plain read is repeatable.
func Repeatable(method, uri string) bool {
	t := parseURI(uri)
	if t.verb == "proxy" || t.subresource == "proxy" {
		return false
	}
	return scheme.Scheme.IsGroupRegistered(t.group) || method == http.MethodGet && !t.streams()
}

// A Need is what an apiserver must know of a node's pods to grant a request of that node.
type Need uint8

// The needs.
const (
	NoPod   Need = iota
	ThePod       // that the request is for
	SomePod      // that uses the request's object, such as a Secret or a service account
	Needs   = int(iota)
)

// NeedOf takes a request of a node.
func NeedOf(uri string) Need {
	switch t := parseURI(uri); {
	case t.resource == "pods" && t.name != "":
		return ThePod
	case t.resource == "pods", t.resource == "leases", t.resource == "events":
		return NoPod
	case t.namespace != "", t.resource == "persistentvolumes":
		return SomePod
	default:
		return NoPod
	}
}

// MayMissPod reports whether a 404 to a node's request may only mean that the apiserver has yet to hear of a pod. Nothing is applied before it.
// NodeRestriction looks for the pod in its informer: journal/bugs/a-404-that-deleted-nothing.md has the answers of 1.34.
func MayMissPod(method, uri string) bool {
	t := parseURI(uri)
	return t.group == "" && (method == http.MethodDelete && t.resource == "pods" && t.subresource == "" ||
		method == http.MethodPost && t.resource == "serviceaccounts" && t.subresource == "token")
}

func parseURI(uri string) target {
	path, _, _ := strings.Cut(uri, "?")
	return parse(path)
}
