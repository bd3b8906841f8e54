package kubernetes

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"
)

var (
	directSeed     = flag.Uint64("direct-seed", 1, "of the requests that TestDirect compares")
	directRequests = flag.Int("direct-requests", 600, "how many requests TestDirect compares")
)

const compared = "compared" // a namespace

// sameAsAnAPIServer plays the same requests from the same state, once straight to an apiserver and once through the gateway.
func (d *directTest) sameAsAnAPIServer(t *testing.T) {
	createNamespace(t, d.plane.client(0, adminToken), compared)
	p := &player{t: t, directTest: d, keys: d.store.Client(""), events: d.store.Client("events"), callers: map[string]*http.Client{}}
	for name, files := range map[string]rest.TLSClientConfig{
		"a": d.plane.issue("system:node:a", "system:nodes"), "b": d.plane.issue("system:node:b", "system:nodes", "more"),
		"no group": d.plane.issue("system:node:c"), "no prefix": d.plane.issue("a", "system:nodes"), "no name": d.plane.issue("system:node:", "system:nodes"),
		"nobody": {CAFile: d.admin.CAFile},
	} {
		client, err := rest.HTTPClientFor(&rest.Config{TLSClientConfig: files})
		must(t, err)
		p.callers[name] = client
	}
	p.compare()
	d.grantSeries(t)
	p.series = true
	p.compare()
}

func (p *player) compare() {
	t, d := p.t, p.directTest
	straight := p.play(d.plane.apiservers[0])
	events, leases := d.gateway.answered(t, "event"), d.gateway.answered(t, "lease")
	through := p.play(d.gateway.url)
	for i := range min(len(straight), len(through)) {
		if straight[i] != through[i] {
			t.Fatalf("step %d differs. Straight:\n%s\nThrough the gateway:\n%s", i, straight[i], through[i])
		}
	}
	events, leases = d.gateway.answered(t, "event")-events, d.gateway.answered(t, "lease")-leases
	t.Logf("of %d requests, the gateway itself answered %d for Events and %d for Leases", *directRequests, events, leases)
	if len(straight) != len(through) || min(events, leases) < *directRequests/50 {
		t.Errorf("that is too few, or the records differ in length: %d and %d", len(straight), len(through))
	}
}

type player struct {
	*directTest
	t            *testing.T
	keys, events *clientv3.Client
	callers      map[string]*http.Client
	series       bool     // is the generator's
	auditIDs     []string // of the requests that audited is to describe
	nodeRequests int      // all that should have been audited
}

// play records each request with its reply and what is then stored, and at last what watches have seen and what was audited.
func (p *player) play(server string) (record []string) {
	t, admin := p.t, p.plane.client(1, adminToken)
	from := func(prefix string) metav1.ListOptions {
		emptied, err := p.keys.Delete(t.Context(), prefix, clientv3.WithPrefix())
		must(t, err)
		return metav1.ListOptions{ResourceVersion: fmt.Sprint(emptied.Header.Revision)}
	}
	from("/registry/events/default/e-")
	events, err := admin.CoreV1().Events(compared).Watch(t.Context(), from("/registry/events/"+compared+"/"))
	must(t, err)
	defer events.Stop()
	from(leaseKey("b"))
	leases, err := admin.CoordinationV1().Leases(core.NamespaceNodeLease).Watch(t.Context(), from(leaseKey("a")))
	must(t, err)
	defer leases.Stop()

	g := generator{rand.New(rand.NewPCG(*directSeed, 0)), p.storedLease, p.series}
	for range *directRequests {
		r, to := g.request(), server
		switch g.IntN(16) { // these leave the gateway with a stale copy
		case 0:
			to = p.plane.apiservers[0]
		case 1, 2:
			_, err := p.keys.Delete(t.Context(), r.key)
			must(t, err)
		}
		record = append(record, p.send(to, r))
	}

	last := newEvent(compared)
	last.Name = "last"
	_, err = admin.CoreV1().Events(compared).Create(t.Context(), last, metav1.CreateOptions{})
	must(t, err)
	must(t, p.renew(t.Context()))
	return slices.Concat(record, p.seen(events, last.Name), p.seen(leases, directNode), p.audited())
}

func (p *player) seen(w watch.Interface, last string) (record []string) {
	for change := range w.ResultChan() {
		if object, ok := change.Object.(metav1.Object); ok && object.GetName() == last {
			return record
		}
		record = append(record, fmt.Sprint(change.Type, " ", describe(change.Object)))
	}
	p.t.Fatal("a watch has ended")
	return nil
}

func decoded(b []byte) runtime.Object {
	object, _, _ := scheme.Codecs.UniversalDeserializer().Decode(b, nil, nil)
	return object
}

func (p *player) storedLease(name string) *coordination.Lease {
	stored, err := p.keys.Get(p.t.Context(), leaseKey(name))
	if must(p.t, err); stored.Count == 0 {
		return nil
	}
	lease := decoded(p.decrypt(p.t, stored.Kvs[0].Key, stored.Kvs[0].Value)).(*coordination.Lease)
	lease.ResourceVersion = fmt.Sprint(stored.Kvs[0].ModRevision)
	return lease
}

func (p *player) send(server string, r generated) string {
	t := p.t
	request, err := http.NewRequestWithContext(t.Context(), r.method, server+r.path, bytes.NewReader(r.body))
	must(t, err)
	request.Header = r.header
	response, err := p.callers[r.caller].Do(request)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)
	reply, h := decoded(body), response.Header
	ofNode := (r.caller == "a" || r.caller == "b") && !strings.HasSuffix(r.path, "timeout=soon") // which is refused before the caller is known
	if ofNode {
		p.nodeRequests++
	}
	if h.Get("Retry-After") == "0" { // the gateway had logged its beginning, and will forward it now
		return p.send(server, r)
	}
	if ofNode && (r.method != http.MethodPatch || len(r.body) > 0 && json.Valid(r.body)) { // some apiservers fail to log the end of any other patch
		p.auditIDs = append(p.auditIDs, h.Get("Audit-Id"))
	}
	record := fmt.Sprintln(r.caller, r.method, r.path, r.header, "\n", response.Status, h["Content-Type"], h["Cache-Control"], h["Warning"], describe(reply))

	stored, err := p.keys.Get(t.Context(), r.key)
	must(t, err)
	for _, kv := range stored.Kvs {
		object, _ := reply.(metav1.Object)
		record += fmt.Sprintln("stored in", len(kv.Value), "bytes by write", kv.Version, describe(decoded(p.decrypt(t, kv.Key, kv.Value))),
			"at the reply's revision:", object != nil && object.GetResourceVersion() == strconv.FormatInt(kv.ModRevision, 10))
		if kv.Lease != 0 {
			lease, err := p.events.TimeToLive(t.Context(), clientv3.LeaseID(kv.Lease))
			if must(t, err); lease.GrantedTTL != grantedTTL {
				t.Fatalf("%s lives for %d s", kv.Key, lease.GrantedTTL)
			}
			record += "with a TTL"
		}
	}
	return record
}

// The last two patterns are for errors that quote the object. Its managers are in the order of their times there, and are compared where it is stored.
var drawn = regexp.MustCompile(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|"resourceVersion":"\d+"|\\"(resourceVersion|creationTimestamp)\\+":\\+"[^"]+|\\"managedFields\\+":\[[^]]*`)

// describe leaves out what differs from run to run: the values of UIDs, revisions and the server's times, and the order that those give.
func describe(object runtime.Object) string {
	settle := func(t metav1.Time) metav1.Time {
		if time.Since(t.Time).Abs() < time.Hour {
			return metav1.Unix(1, 0)
		}
		return t
	}
	if meta, ok := object.(metav1.Object); ok {
		meta.SetCreationTimestamp(settle(meta.GetCreationTimestamp()))
		for _, entry := range meta.GetManagedFields() {
			if entry.Time != nil {
				*entry.Time = settle(*entry.Time)
			}
		}
		slices.SortFunc(meta.GetManagedFields(), func(a, b metav1.ManagedFieldsEntry) int { return cmp.Compare(a.Manager, b.Manager) })
	}
	text, err := json.Marshal(object)
	return fmt.Sprint(drawn.ReplaceAllString(string(text), "*"), " ", err)
}
