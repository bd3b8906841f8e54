package served

import (
	"bytes"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"k8s.io/apimachinery/pkg/api/meta"
	"k8s.io/client-go/kubernetes/scheme"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/watchstream"
)

func readOf(uri, accept string) *Read {
	path, query, _ := strings.Cut(uri, "?")
	call := apicall.Of("GET", path, query)
	return ReadOf(path, call.Namespace, call.Resource, query, []h2.Field{{Name: "accept", Value: accept}})
}

func TestOnlyKnownShapesAreServed(t *testing.T) {
	const (
		secret  = "/api/v1/namespaces/shop/secrets?watch=true&fieldSelector=metadata.name%3D"
		initial = "&sendInitialEvents=true&resourceVersionMatch=NotOlderThan"
	)
	proxied := url.QueryEscape(notHeadless + "," + notOtherProxies)
	for uri, want := range map[string]string{
		"/api/v1/services?watch=true": "snapshot",
		"/api/v1/services":            "snapshot",
		"/api/v1/services?fieldSelector=spec.clusterIP%21%3DNone&limit=500&resourceVersion=0":            "snapshot",
		"/api/v1/services?resourceVersion=7&resourceVersionMatch=NotOlderThan":                           "snapshot",
		"/api/v1/services?watch=1&allowWatchBookmarks=true" + initial:                                    "snapshot",
		"/apis/discovery.k8s.io/v1/endpointslices?watch=true&resourceVersion=7&labelSelector=" + proxied: "after 7",
		secret + "key&resourceVersion=7&timeout=5m&timeoutSeconds=300":                                   "shop/key after 7",
		secret + "key&allowWatchBookmarks=true" + initial:                                                "shop/key after 0",
		"/api/v1/nodes?watch=true&fieldSelector=metadata.name%3Da":                                       "/a after 0",

		"/api/v1/services?limit=500":                                            "",
		"/api/v1/services?limit=500&resourceVersion=7":                          "",
		"/api/v1/services?resourceVersion=7&resourceVersionMatch=Exact":         "",
		"/api/v1/services?resourceVersionMatch=NotOlderThan":                    "",
		"/api/v1/services?continue=x":                                           "",
		"/api/v1/services?labelSelector=app%3Dshop":                             "",
		"/api/v1/services?labelSelector=&labelSelector=app":                     "",
		"/api/v1/services?watch=true&resourceVersion=07":                        "",
		"/api/v1/services?watch=true&timeoutSeconds=-1":                         "",
		"/api/v1/services?watch=true&shardSelector=x":                           "",
		"/api/v1/services?watch=true;x":                                         "",
		"/api/v1/services?watch=true" + initial:                                 "",
		"/api/v1/services/?watch=true":                                          "",
		"/api/v1/watch/services":                                                "",
		"/api/v1/namespaces/shop/services?watch=true":                           "",
		"/apis/serving.knative.dev/v1/services?watch=true":                      "",
		"/api/v1/namespaces/shop/nodes?watch=1&fieldSelector=metadata.name%3Da": "",
		"/api/v1/secrets?watch=true&fieldSelector=metadata.name%3Dkey":          "",
		"/api/v1/namespaces/shop/secrets?watch=true":                            "",
		"/api/v1/namespaces/shop/secrets?fieldSelector=metadata.name%3Dkey":     "",
		secret:                             "",
		secret + "%3Dkey":                  "",
		secret + "key,type%3DOpaque":       "",
		secret + "key&labelSelector=a":     "",
		secret + "key&fieldSelector=a%3Db": "",
		secret + "..%2Fother%2Fkey":        "",
	} {
		got := ""
		switch r := readOf(uri, "application/vnd.kubernetes.protobuf, */*"); {
		case r == nil:
		case r.NeedsSnapshot():
			got = "snapshot"
		default:
			got = strings.TrimSpace(fmt.Sprint(r.object, " after ", r.Version))
		}
		if got != want {
			t.Errorf("%s is served as %q, not %q", uri, got, want)
		}
	}
	for _, accept := range []string{"application/json;as=Table;v=v1;g=meta.k8s.io,application/json", "application/cbor", "application/yaml"} {
		if readOf("/api/v1/services", accept) != nil {
			t.Errorf("a list in %s is served", accept)
		}
	}
}

func TestAQuestionKeepsTheCallersSelectorsAndVersion(t *testing.T) {
	for query, want := range map[string]string{
		"": "labelSelector=keyspace-gateway-serves-this%3C0&resourceVersion=0",
		"labelSelector=%21a&fieldSelector=b&resourceVersion=7": "fieldSelector=b&labelSelector=%21a%2Ckeyspace-gateway-serves-this%3C0&resourceVersion=7",
	} {
		if got := Question(query); got != want {
			t.Errorf("the question for %q is %q", query, got)
		}
	}
}

func TestClientsReadBookmarksAsTheirOwnKind(t *testing.T) {
	for _, r := range resources {
		for _, encoding := range []watchstream.Encoding{watchstream.JSON, watchstream.Protobuf} {
			event, err := encoding.Read(feedKey{selection{resource: r}, encoding}.bookmark(42))
			if err != nil || event.Type != "BOOKMARK" {
				t.Fatalf("%s: %v, %v", r.name, event.Type, err)
			}
			object, kind, err := scheme.Codecs.UniversalDeserializer().Decode(bytes.Clone(event.Object), nil, nil)
			if err != nil {
				t.Fatalf("%s: %v", r.name, err)
			}
			version, _ := meta.NewAccessor().ResourceVersion(object)
			plural, _ := meta.UnsafeGuessKindToResource(*kind)
			if version != "42" || plural.Resource != r.name {
				t.Errorf("a bookmark of %s is a %s at %q", r.name, kind, version)
			}
		}
	}
}
