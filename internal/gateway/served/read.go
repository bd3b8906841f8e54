package served

import (
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/keyspace.git/internal/gateway/h2"
)

// A resource is one that the gateway serves.
type resource struct {
	groupVersion, name, kind string
	namespaced               bool
	// byName resources are served one object at a time, and the others only as a whole.
	byName bool
	// The events of a large resource fill the link, so they are gzipped for the callers that can read that.
	large bool
}

var resources = []*resource{
	{"v1", "services", "Service", true, false, true},
	{"discovery.k8s.io/v1", "endpointslices", "EndpointSlice", true, false, true},
	{"networking.k8s.io/v1", "servicecidrs", "ServiceCIDR", false, false, false},
	{"storage.k8s.io/v1", "csidrivers", "CSIDriver", false, false, false},
	{"node.k8s.io/v1", "runtimeclasses", "RuntimeClass", false, false, false},
	{"v1", "configmaps", "ConfigMap", true, true, false},
	{"v1", "secrets", "Secret", true, true, false},
	{"v1", "nodes", "Node", false, true, false},
}

// path returns that of the resource's objects in a namespace, or of all.
func (r *resource) path(namespace string) string {
	path := "/apis/" + r.groupVersion
	if r.groupVersion == "v1" {
		path = "/api/v1"
	}
	if r.namespaced && namespace != "" {
		path += "/namespaces/" + namespace
	}
	return path + "/" + r.name
}

// The selectors that kubelet and kube-proxy use. Each has a feed of its own, on which an apiserver judges what enters and leaves it.
// They are few, so that no caller can use the feeds up.
var (
	labelSelectors = []string{"", notHeadless, notOtherProxies, notHeadless + "," + notOtherProxies}
	fieldSelectors = []string{"", "spec.clusterIP!=None"}
)

const (
	notHeadless, notOtherProxies = "!service.kubernetes.io/headless", "!service.kubernetes.io/service-proxy-name"
	// matchesNothing makes an apiserver's answer empty, since no label's value is negative, and shows in its audit log that the gateway has sent the objects.
	// An apiserver tells its authorizers of no term with "<", so they judge the caller's own selectors. question_test.go checks both with Kubernetes' code.
	questionLabel  = "keyspace-gateway-serves-this"
	matchesNothing = questionLabel + "<0"
	// longestWatch bounds how long a caller keeps a watch after its right is revoked. It is also the longest that an apiserver chooses by default.
	longestWatch = time.Hour
)

// A selection is the objects of one feed.
type selection struct {
	*resource
	labels, fields string
}

// uri adds the selectors to a query.
func (s selection) uri(query url.Values) string {
	if s.labels != "" {
		query.Set("labelSelector", s.labels)
	}
	if s.fields != "" {
		query.Set("fieldSelector", s.fields)
	}
	return s.path("") + "?" + query.Encode()
}

// A Read is a list or a watch that the gateway knows how to serve.
type Read struct {
	selection selection
	object    string // in a resource that is served by name
	// Version is the one that the request names, or 0.
	Version uint64
	Watch   bool
	// InitialEvents is sendInitialEvents.
	InitialEvents bool
	bookmarks     bool
	anyVersion    bool // it names version 0
	gzip          bool
	timeout       time.Duration // or 0
}

// ByName reports whether the read is of a single object.
func (r Read) ByName() bool { return r.selection.byName }

// Gzipped reports whether the caller is better served with gzip, which the answer's head must then announce.
func (r Read) Gzipped() bool { return r.gzip }

// NeedsSnapshot reports whether the answer begins with all objects of a shared resource.
func (r Read) NeedsSnapshot() bool {
	return !r.ByName() && (!r.Watch || r.InitialEvents || r.Version == 0)
}

func objectKey(namespace, name string) string { return namespace + "/" + name }

var plainName = regexp.MustCompile(`^[a-z0-9][-a-z0-9.]*$`)

// ReadOf takes a GET, with the namespace and the resource that its path names. It returns nil for any of which it is not sure.
func ReadOf(path, namespace, resourceName, rawQuery string, fields []h2.Field) *Read {
	at := slices.IndexFunc(resources, func(r *resource) bool { return r.name == resourceName })
	if at < 0 || path != resources[at].path(namespace) || !acceptsPlainObjects(fields) {
		return nil
	}
	query, err := url.ParseQuery(rawQuery)
	r := &Read{selection: selection{resource: resources[at]}, gzip: h2.Value(fields, "accept-encoding") == "gzip"}
	if err != nil || !r.takeOptions(query) || !r.takeSelectors(namespace, query) {
		return nil
	}
	if r.Watch {
		r.gzip = r.gzip && r.selection.large && readsGzipMembers(fields)
	}
	return r
}

// acceptsPlainObjects is false for a caller that may get tables, metadata alone, or another encoding.
func acceptsPlainObjects(fields []h2.Field) bool {
	for _, field := range fields {
		if field.Name != "accept" {
			continue
		}
		for media := range strings.SplitSeq(field.Value, ",") {
			if !slices.Contains([]string{mediaTypes[0], mediaTypes[1], "*/*"}, strings.TrimSpace(media)) {
				return false
			}
		}
	}
	return true
}

func (r *Read) takeOptions(query url.Values) bool {
	for name, values := range query {
		if len(values) != 1 || !r.takeOption(name, values[0]) {
			return false
		}
	}
	if r.Watch {
		return !query.Has("limit") && (!r.InitialEvents || r.bookmarks)
	}
	// A list of one object costs an apiserver no more than a question would. With a limit, only a list at version 0 comes whole.
	return !r.ByName() && !r.InitialEvents && (!query.Has("limit") || r.anyVersion) &&
		(!query.Has("resourceVersionMatch") || query.Get("resourceVersion") != "")
}

func (r *Read) takeOption(name, value string) (ok bool) {
	switch name {
	case "watch":
		r.Watch = value == "true" || value == "1"
		return r.Watch
	case "sendInitialEvents":
		r.InitialEvents = value == "true"
		return r.InitialEvents
	case "allowWatchBookmarks":
		r.bookmarks = value == "true"
		return r.bookmarks || value == "false"
	case "resourceVersion":
		r.Version, ok = VersionOf([]byte(value))
		r.anyVersion = value == "0"
		return ok || r.anyVersion || value == ""
	case "resourceVersionMatch":
		return value == "NotOlderThan"
	case "timeoutSeconds":
		seconds, err := strconv.ParseUint(value, 10, 31)
		r.timeout = min(time.Duration(seconds)*time.Second, longestWatch)
		return err == nil
	default:
		return name == "labelSelector" || name == "fieldSelector" || name == "limit" || name == "timeout"
	}
}

func (r *Read) takeSelectors(namespace string, query url.Values) bool {
	labels, fields := query.Get("labelSelector"), query.Get("fieldSelector")
	if r.ByName() {
		name, named := strings.CutPrefix(fields, "metadata.name=")
		r.object = objectKey(namespace, name)
		return named && labels == "" && plainName.MatchString(name) && (!r.selection.namespaced || plainName.MatchString(namespace))
	}
	labelsAt, fieldsAt := slices.Index(labelSelectors, labels), slices.Index(fieldSelectors, fields)
	if namespace != "" || labelsAt < 0 || fieldsAt < 0 {
		return false
	}
	r.selection.labels, r.selection.fields = labelSelectors[labelsAt], fieldSelectors[fieldsAt] // and not the request's text, which a feed would keep
	return true
}

// VersionOf parses a resourceVersion other than 0.
func VersionOf(text []byte) (version uint64, ok bool) {
	version, err := strconv.ParseUint(string(text), 10, 63)
	return version, err == nil && text[0] != '0'
}

// Question returns the query of a read that NeedsSnapshot, changed so that an apiserver authorizes and audits it as before, but sends no object.
func Question(rawQuery string) string {
	query, _ := url.ParseQuery(rawQuery) // ReadOf has parsed it
	query.Set("labelSelector", strings.TrimPrefix(query.Get("labelSelector")+","+matchesNothing, ","))
	if query.Get("resourceVersion") == "" { // the snapshot is consistent, so the question need not wait for the store
		query.Set("resourceVersion", "0")
	}
	return query.Encode()
}
