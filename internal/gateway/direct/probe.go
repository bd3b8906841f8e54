package direct

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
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
	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/encryption"
	"example.com/keyspace.git/internal/gateway/objects"
	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/gateway/upstream"
)

const (
	// probeNamespace cannot be deleted, and nothing there depends on a Lease.
	probeNamespace = metav1.NamespacePublic
	cleanUpTimeout = 2 * time.Second
)

// A probe has an apiserver write an object of its own, and compares what reaches the store with what the gateway would have
// put there, byte for byte. That finds another store, prefix, encoding or key, and any change that is made to every object.
type probe struct {
	server          clearance.APIServer
	node            user.Info // who writes, or nil for the gateway's own user
	table           *table
	api             schema.GroupResource
	namespace, name string
	key             *encryption.Key

	stored       store.Copy // decrypted
	storedBytes  []byte     // as they are
	ttlLease     int64
	atomicSeries bool // is the form in which the last write was stored
}

func (d *Writer) newProbe(server clearance.APIServer, api schema.GroupResource) (*probe, error) {
	resource := clearance.Resource(api.Resource)
	key, err := d.keys.Key(resource.WithGroup())
	return &probe{server: server, table: d.tables[resource], api: api, namespace: probeNamespace, name: madeUpName(), key: key}, err
}

func (p *probe) storeKey() string { return p.table.key(p.namespace, p.name) }

func madeUpName() string { return "keyspace-gateway-" + strings.ToLower(rand.Text()) }

func (d *Writer) probe(ctx context.Context, server clearance.APIServer, api schema.GroupResource) error {
	p, err := d.newProbe(server, api)
	if err != nil {
		return err
	}
	defer p.cleanUp(ctx, nil)
	switch api.Group {
	case coordination.GroupName:
		_, err = p.lease(ctx)
	case events.GroupName:
		err = p.series(ctx, p.plainSeries())
		if err == nil {
			d.atomicSeries.Store(p.atomicSeries)
		}
	default:
		err = p.event(ctx, p.plainEvent())
	}
	if err != nil {
		return fmt.Errorf("probe how it stores %s: %w", api, err)
	}
	err = d.learnTTL(p.table.shard, p.ttlLease)
	if err != nil {
		return err
	}
	if api.Group != coordination.GroupName { // the apiservers would make as many renewals
		err = checkWear(ctx, d.unified, p.key, p.stored.Revision)
		if err != nil {
			return err
		}
	}
	return d.trials.ensure(ctx, p)
}

// learnTTL has a shard's writes live as long as one that an apiserver has made, which follows from its --event-ttl.
func (d *Writer) learnTTL(shard *store.Shard, lease int64) (err error) {
	var seconds int64
	if lease != 0 {
		if seconds, err = shard.GrantedTTL(lease); err != nil { // the apiserver may use the unified ports
			seconds, err = d.unified.GrantedTTL(lease)
		}
	}
	if err != nil {
		return fmt.Errorf("find its --event-ttl: %w", err)
	}
	shard.SetTTL(seconds)
	return nil
}

// path returns where a request for the probe's object goes.
func (p *probe) path(method string) string {
	root := map[string]string{"": corePath, events.GroupName: seriesPath, coordination.GroupName: leasesPath}[p.api.Group]
	collection := root + p.namespace + "/" + p.api.Resource
	if method == http.MethodPost {
		return collection
	}
	return collection + "/" + p.name
}

// ask sends a request as a node, or as the gateway's own user for nil.
func (p *probe) ask(ctx context.Context, node user.Info, method, query string, content, answer any) (body []byte, err error) {
	body, err = json.Marshal(content)
	if err != nil {
		return nil, err
	}
	if node == nil {
		return body, p.server.Ask(ctx, method, p.path(method)+query, contentTypeOf(method), body, answer)
	}
	return body, p.server.AskAs(ctx, node, method, p.path(method)+query, contentTypeOf(method), body, answer)
}

func contentTypeOf(method string) string {
	if method == http.MethodPatch {
		return string(types.StrategicMergePatchType)
	}
	return runtime.ContentTypeJSON
}

func (p *probe) cleanUp(ctx context.Context, node user.Info) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpTimeout)
	defer cancel()
	_, _ = p.ask(ctx, node, http.MethodDelete, "", metav1.DeleteOptions{}, nil) // one that stays does no harm
}

func (p *probe) plainEvent() *core.Event {
	return &core.Event{
		TypeMeta: metav1.TypeMeta{APIVersion: "v1", Kind: "Event"}, ObjectMeta: metav1.ObjectMeta{Name: p.name},
		InvolvedObject: core.ObjectReference{Namespace: p.namespace, Name: p.name}, Source: core.EventSource{Component: upstream.UserAgent},
		Type: core.EventTypeNormal, Reason: "Probe", Message: "The gateway checks how Events are stored", Count: 1, LastTimestamp: metav1.Now(),
	}
}

func (p *probe) event(ctx context.Context, event *core.Event) error {
	err := p.compare(ctx, clearance.CreateEvent, http.MethodPost, event)
	if err != nil {
		return err
	}
	return p.compare(ctx, clearance.PatchEvent, http.MethodPatch, map[string]int{"count": 2})
}

func (p *probe) plainSeries() *events.Event {
	return &events.Event{
		TypeMeta: metav1.TypeMeta{APIVersion: events.SchemeGroupVersion.String(), Kind: "Event"}, ObjectMeta: metav1.ObjectMeta{Name: p.name},
		Regarding: core.ObjectReference{Namespace: p.namespace, Name: p.name}, ReportingController: upstream.UserAgent, ReportingInstance: p.name,
		Type: core.EventTypeNormal, Reason: "Probe", Action: "Probe", EventTime: metav1.NowMicro(),
	}
}

func (p *probe) series(ctx context.Context, event *events.Event) error {
	err := p.compare(ctx, clearance.CreateSeries, http.MethodPost, event)
	if err != nil {
		return err
	}
	return p.compare(ctx, clearance.PatchSeries, http.MethodPatch, map[string]events.EventSeries{"series": {Count: 2, LastObservedTime: metav1.NowMicro()}})
}

// lease returns the renewal that it has sent, which is stale by then.
func (p *probe) lease(ctx context.Context) (*coordination.Lease, error) {
	lease := &coordination.Lease{
		ObjectMeta: metav1.ObjectMeta{Name: p.name},
		Spec:       coordination.LeaseSpec{HolderIdentity: &p.name, LeaseDurationSeconds: new(int32(40)), RenewTime: new(metav1.NowMicro())},
	}
	_, err := p.send(ctx, http.MethodPost, lease, lease)
	if err != nil {
		return nil, err
	}
	lease.Spec.RenewTime.Time = lease.Spec.RenewTime.Add(time.Second)
	return lease, p.compare(ctx, clearance.UpdateLease, http.MethodPut, lease)
}

// send has the apiserver make a write, and reads what it has stored.
func (p *probe) send(ctx context.Context, method string, content, answer any) (body []byte, err error) {
	body, err = p.ask(ctx, p.node, method, "", content, answer)
	if err == nil {
		p.stored, p.ttlLease, err = p.table.shard.Get(p.storeKey())
	}
	if err == nil && p.stored.Revision == 0 {
		err = clearance.ObjectionError("it does not keep them in this store, under " + p.table.prefix)
	}
	if err == nil {
		p.storedBytes = p.stored.Value
		p.stored.Value, err = p.decryptAsOwn(ctx, p.storedBytes)
	}
	return body, err
}

func (p *probe) compare(ctx context.Context, op clearance.Op, method string, content any) error {
	var theirs metav1.PartialObjectMetadata
	old := p.stored
	body, err := p.send(ctx, method, content, &theirs)
	if err != nil {
		return err
	}
	const differs = clearance.ObjectionError("it stores other bytes than the gateway would, as it does if it changes them or has another --storage-media-type")
	if len(theirs.ManagedFields) != 1 || theirs.ManagedFields[0].Time == nil {
		return differs
	}
	now := theirs.ManagedFields[0].Time
	if op.Creates() && !now.Equal(&theirs.CreationTimestamp) {
		return errors.New("its clock passed into the next second during the write")
	}
	r := objects.Request{Namespace: p.namespace, Name: p.name, ContentType: contentTypeOf(method), UserAgent: upstream.UserAgent, Body: body, Now: now.Time}
	for _, r.AtomicSeries = range []bool{false, true} {
		write, ok := apply(op, r, old)
		if ok && sameButForUID(write, p.stored, theirs.UID) {
			p.atomicSeries = r.AtomicSeries
			return nil
		}
	}
	return differs
}

func sameButForUID(write objects.Write, stored store.Copy, storedUID types.UID) bool {
	var ours metav1.PartialObjectMetadata
	err := json.Unmarshal(write.AppendReply(nil, stored.Revision, true), &ours)
	return err == nil && bytes.Equal(bytes.Replace(write.Value, []byte(ours.UID), []byte(storedUID), 1), stored.Value)
}
