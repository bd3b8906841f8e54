package kubernetes

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	events "k8s.io/api/events/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes/scheme"
)

// A generator makes a kubelet's requests. About half of them have something unusual or wrong.
type generator struct {
	*rand.Rand
	storedLease func(name string) *coordination.Lease
	series      bool // most Events are written in events.k8s.io
}

type generated struct {
	caller, method, path string
	header               http.Header
	body                 []byte
	key                  string // that it may write
}

func leaseKey(name string) string { return "/registry/leases/" + core.NamespaceNodeLease + "/" + name }

func oneOf[T any](g generator, all ...T) T { return all[g.IntN(len(all))] }

// mostly returns the usual value, and one of the others once in so many times.
func mostly[T any](g generator, times int, usual T, others ...T) T {
	if other := oneOf(g, others...); g.IntN(times) == 0 {
		return other
	}
	return usual
}

func (g generator) request() generated {
	r := oneOf(g, g.createEvent, g.patchEvent, g.updateLease)()
	if g.series {
		r = oneOf(g, r, g.createSeries(), g.patchSeries(), g.updateLease())
	}
	if r.method == http.MethodPut && g.IntN(4) == 0 {
		r.method, r.body = http.MethodGet, nil
	}
	r.caller = mostly(g, 16, r.caller, "a", "b", "no group", "no prefix", "no name", "nobody")
	r.path += mostly(g, 16, oneOf(g, "", "?timeout=10s", "?fieldValidation=Warn&timeout=6s"), "?fieldManager=kubelet", "?fieldManager=a%2Fb", "?fieldValidation=No", "/", "/status", "?dryRun=All", "?timeout=10s&dryRun=All", "?fieldManager=other", "?timeout=soon", "?fieldValidation=Strict")
	r.header.Set("User-Agent", mostly(g, 24, "kubelet/v1.34.3 (linux/amd64)", "other", "/", "küb", strings.Repeat("k", 200)))
	r.header.Set("Accept", mostly(g, 24, oneOf(g, "application/vnd.kubernetes.protobuf,application/json", "application/json, */*", "*/*", "", "application/vnd.kubernetes.protobuf, application/json"),
		"*/*, application/vnd.kubernetes.protobuf", "application/json,application/vnd.kubernetes.protobuf",
		"application/yaml", "text/html", "application/json;as=PartialObjectMetadata;g=meta.k8s.io;v=v1"))
	r.header.Set(mostly(g, 24, "X-Other", "Impersonate-User", "Impersonate-Group", "Content-Encoding", "Content-Type", "Authorization", "X-Remote-User"), "root")
	r.body = mostly(g, 32, r.body, nil, r.body[:min(len(r.body), 30)], bytes.Replace(r.body, []byte(`{"kind"`), []byte(`{"unknown":1,"kind"`), 1))
	return r
}

func (g generator) encode(r generated, object runtime.Object, version schema.GroupVersion) generated {
	format, _ := runtime.SerializerInfoForMediaType(scheme.Codecs.SupportedMediaTypes(), mostly(g, 3, runtime.ContentTypeProtobuf, runtime.ContentTypeJSON))
	r.header, r.body = http.Header{"Content-Type": {format.MediaType}}, []byte(runtime.EncodeOrDie(scheme.Codecs.EncoderForVersion(format.Serializer, version), object))
	return r
}

func (g generator) time() time.Time {
	return time.Unix(1_700_000_000+g.Int64N(8), 1000*g.Int64N(2)).UTC()
}

func (g generator) text() string {
	return mostly(g, 4, "BackOff", "", "Pulled", `<a href="x">&\`, "größer\u2028\n", strings.Repeat("long ", 300))
}

func (g generator) eventTarget(method string) (_ generated, namespace, name string) {
	namespace, name = mostly(g, 12, compared, "default", "default", "missing"), mostly(g, 24, fmt.Sprint("e-", g.IntN(6)), "e-Upper:case", "e-"+strings.Repeat("n", 260))
	return generated{caller: oneOf(g, "a", "b"), method: method, path: "/api/v1/namespaces/" + namespace + "/events", key: "/registry/events/" + namespace + "/" + name}, namespace, name
}

func (g generator) createEvent() generated {
	r, namespace, name := g.eventTarget(http.MethodPost)
	e := &core.Event{
		ObjectMeta:     metav1.ObjectMeta{Name: name, Namespace: oneOf(g, namespace, "")},
		InvolvedObject: core.ObjectReference{Kind: oneOf(g, "Pod", "Node", ""), Namespace: mostly(g, 8, namespace, "", "", "other"), Name: "web", FieldPath: g.text()},
		Source:         core.EventSource{Component: g.text(), Host: g.text()}, Type: oneOf(g, "Normal", "Warning", "", "Odd"),
		Reason: g.text(), Message: g.text(), Action: oneOf(g, "", g.text()), ReportingController: g.text(), ReportingInstance: g.text(),
		Count: oneOf[int32](g, 1, 1, 0, -1), FirstTimestamp: mostly(g, 8, metav1.NewTime(g.time()), metav1.Time{}), LastTimestamp: mostly(g, 8, metav1.NewTime(g.time()), metav1.Time{}),
	}
	at := metav1.NewMicroTime(g.time())
	mostly(g, 12, func() {},
		func() { e.EventTime = at }, func() { e.Series = &core.EventSeries{Count: 2, LastObservedTime: at} }, func() { e.Related = &e.InvolvedObject },
		func() { e.InvolvedObject = core.ObjectReference{} }, func() { e.Message = "\xff" },
	)()
	g.disturb(&e.ObjectMeta)
	return g.encode(r, e, core.SchemeGroupVersion)
}

func (g generator) disturb(m *metav1.ObjectMeta) {
	mostly(g, 8, func() {},
		func() { m.Name = "" }, func() { m.Namespace = "other" }, func() { m.UID = "mine" }, func() { m.UID = "" }, func() { m.Generation = 3 },
		func() { m.ResourceVersion = "1" }, func() { m.ResourceVersion = "" }, func() { m.ManagedFields = nil },
		func() { m.Labels = map[string]string{"app": "web"} }, func() { m.Labels = map[string]string{"not valid": ""} },
		func() { m.Annotations = map[string]string{"note": "x"} }, func() { m.Finalizers = []string{"example.com/keep"} },
		func() { m.CreationTimestamp = metav1.Unix(5, 0) }, func() { m.CreationTimestamp = metav1.Time{} }, func() { m.DeletionTimestamp = new(metav1.Unix(5, 0)) },
	)()
}

func (g generator) patchEvent() generated {
	r, _, name := g.eventTarget(http.MethodPatch)
	r.path += "/" + name
	r.header = http.Header{"Content-Type": {string(mostly(g, 8, types.StrategicMergePatchType, types.MergePatchType, types.MergePatchType, types.JSONPatchType, types.ApplyPatchType))}}
	r.body = []byte(mostly(g, 4, fmt.Sprintf(`{"count":%d,"lastTimestamp":%q,"message":%q}`, 1+g.IntN(9), g.time().Format(time.RFC3339), g.text()),
		`{}`, `null`, `[]`, `{"count":1}`, `{"count":2}`, `{"count":0}`, `{"count":-1}`, `{"count":null}`, `{"count":"2"}`, `{"count":2.0}`, `{"count":3000000000}`, `{"Count":4}`,
		`{"count":5,"count":6}`, `{"message":"\ud800"}`, `{"lastTimestamp":"2024-01-01T00:00:00.5Z"}`, `{"lastTimestamp":"2024-01-01T05:00:00+02:00"}`, `{"lastTimestamp":"soon"}`,
		`{"reason":"Other"}`, `{"count":7,"metadata":{"resourceVersion":"1"}}`, `{"involvedObject":{"namespace":"other"}}`))
	return r
}

func inEventsGroup(r generated) generated {
	r.path = strings.Replace(r.path, "/api/", "/apis/events.k8s.io/", 1)
	return r
}

func (g generator) createSeries() generated {
	r, namespace, name := g.eventTarget(http.MethodPost)
	word := func() string {
		return mostly(g, 16, "Binding", "", "größer", strings.Repeat("w", 128), strings.Repeat("ö", 65))
	}
	e := &events.Event{
		ObjectMeta: metav1.ObjectMeta{Name: name, Namespace: oneOf(g, namespace, "")}, EventTime: metav1.NewMicroTime(g.time()),
		Regarding:           core.ObjectReference{Kind: "Pod", Namespace: mostly(g, 12, namespace, "", "other"), Name: "web"},
		ReportingController: mostly(g, 12, "example.com/agent", "", "not valid"), ReportingInstance: word(), Action: word(), Reason: word(),
		Note: g.text(), Type: mostly(g, 8, "Normal", "Warning", "", "Odd"),
	}
	mostly(g, 4, func() {},
		func() { e.Related = &e.Regarding }, func() { e.Related = new(core.ObjectReference) }, func() { e.EventTime = metav1.MicroTime{} },
		func() { e.Series = &events.EventSeries{Count: oneOf[int32](g, 1, 2), LastObservedTime: e.EventTime} },
		func() { e.DeprecatedCount = 1 }, func() { e.DeprecatedSource.Host = "a" }, func() { e.DeprecatedLastTimestamp = metav1.Unix(5, 0) },
	)()
	g.disturb(&e.ObjectMeta)
	return g.encode(inEventsGroup(r), e, events.SchemeGroupVersion)
}

func (g generator) patchSeries() generated {
	r := inEventsGroup(g.patchEvent())
	r.body = []byte(mostly(g, 4, fmt.Sprintf(`{"series":{"count":%d,"lastObservedTime":%q}}`, 1+g.IntN(9), g.time().Format(metav1.RFC3339Micro)),
		string(r.body), `{"series":null}`, `{"series":{}}`, `{"series":{"count":3}}`, `{"series":{"count":4,"lastObservedTime":null}}`, `{"note":"other"}`,
		`{"series":{"count":5,"lastObservedTime":"2024-01-01T05:00:00.000001+02:00"}}`, `{"series":{"count":6,"lastObservedTime":"2024-01-01T05:00:00Z"}}`))
	return r
}

// updateLease creates a Lease that is missing, as an apiserver lets a PUT do.
func (g generator) updateLease() generated {
	name, owned := oneOf(g, "a", "b"), g.IntN(2) == 0
	lease := g.storedLease(name)
	if lease == nil {
		lease = &coordination.Lease{ObjectMeta: named(name), Spec: coordination.LeaseSpec{HolderIdentity: &name, LeaseDurationSeconds: new(int32(40))}}
		if owned {
			lease.OwnerReferences = []metav1.OwnerReference{{APIVersion: "v1", Kind: "Node", Name: name, UID: "node"}}
		}
	}
	spec := &lease.Spec
	spec.RenewTime = new(metav1.NewMicroTime(g.time()))
	mostly(g, 12, func() {},
		func() { spec.RenewTime = nil }, func() { spec.HolderIdentity = new("other") }, func() { spec.LeaseDurationSeconds = new(int32(0)) },
		func() { spec.AcquireTime = spec.RenewTime }, func() { spec.PreferredHolder = new("other") },
	)()
	g.disturb(&lease.ObjectMeta)
	return g.encode(generated{
		caller: mostly(g, 8, name, "a", "b"), method: http.MethodPut, key: leaseKey(name),
		path: "/apis/coordination.k8s.io/v1/namespaces/" + mostly(g, 32, core.NamespaceNodeLease, metav1.NamespaceSystem) + "/leases/" + name,
	}, lease, coordination.SchemeGroupVersion)
}
