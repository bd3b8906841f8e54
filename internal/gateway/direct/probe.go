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

	"example.com/keyspace.git/internal/gateway/clearance"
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
// put there, byte for byte. That finds another store, prefix or encoding, encryption, and any change that is made to every object.
type probe struct {
	server           clearance.APIServer
	table            *table
	collection, name string

	stored   store.Copy
	ttlLease int64
}

func (d *Writer) probe(ctx context.Context, server clearance.APIServer, api schema.GroupResource) error {
	p := &probe{server: server, table: d.tables[clearance.Resource(api.Resource)], collection: corePath, name: "keyspace-gateway-" + strings.ToLower(rand.Text())}
	run := p.event
	switch api.Group {
	case coordination.GroupName:
		p.collection, run = leasesPath, p.lease
	case events.GroupName:
		p.collection, run = seriesPath, p.series
	}
	p.collection += probeNamespace + "/" + api.Resource
	defer p.cleanUp(ctx)
	if err := run(ctx); err != nil {
		return fmt.Errorf("probe how it stores %s: %w", api, err)
	}
	return d.learnTTL(p.table.shard, p.ttlLease)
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

func (p *probe) cleanUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpTimeout)
	defer cancel()
	_ = p.server.Ask(ctx, http.MethodDelete, p.collection+"/"+p.name, runtime.ContentTypeJSON, nil, nil) // one that stays does no harm
}

func (p *probe) event(ctx context.Context) error {
	if err := p.compare(ctx, clearance.CreateEvent, http.MethodPost, runtime.ContentTypeJSON, &core.Event{
		TypeMeta: metav1.TypeMeta{APIVersion: "v1", Kind: "Event"}, ObjectMeta: metav1.ObjectMeta{Name: p.name},
		InvolvedObject: core.ObjectReference{Namespace: probeNamespace, Name: p.name}, Source: core.EventSource{Component: upstream.UserAgent},
		Type: core.EventTypeNormal, Reason: "Probe", Message: "The gateway checks how Events are stored", Count: 1, LastTimestamp: metav1.Now(),
	}); err != nil {
		return err
	}
	return p.compare(ctx, clearance.PatchEvent, http.MethodPatch, string(types.StrategicMergePatchType), map[string]int{"count": 2})
}

func (p *probe) series(ctx context.Context) error {
	if err := p.compare(ctx, clearance.CreateSeries, http.MethodPost, runtime.ContentTypeJSON, &events.Event{
		TypeMeta: metav1.TypeMeta{APIVersion: events.SchemeGroupVersion.String(), Kind: "Event"}, ObjectMeta: metav1.ObjectMeta{Name: p.name},
		Regarding: core.ObjectReference{Namespace: probeNamespace, Name: p.name}, ReportingController: upstream.UserAgent, ReportingInstance: p.name,
		Type: core.EventTypeNormal, Reason: "Probe", Action: "Probe", EventTime: metav1.NowMicro(),
	}); err != nil {
		return err
	}
	return p.compare(ctx, clearance.PatchSeries, http.MethodPatch, string(types.StrategicMergePatchType),
		map[string]events.EventSeries{"series": {Count: 2, LastObservedTime: metav1.NowMicro()}})
}

func (p *probe) lease(ctx context.Context) error {
	lease := &coordination.Lease{ObjectMeta: metav1.ObjectMeta{Name: p.name}, Spec: coordination.LeaseSpec{HolderIdentity: &p.name, RenewTime: new(metav1.NowMicro())}}
	if _, err := p.send(ctx, http.MethodPost, runtime.ContentTypeJSON, lease, lease); err != nil {
		return err
	}
	lease.Spec.RenewTime.Time = lease.Spec.RenewTime.Add(time.Second)
	return p.compare(ctx, clearance.UpdateLease, http.MethodPut, runtime.ContentTypeJSON, lease)
}

// send has the apiserver make a write, and reads what it has stored.
func (p *probe) send(ctx context.Context, method, contentType string, content, answer any) (body []byte, err error) {
	path := p.collection
	if method != http.MethodPost {
		path += "/" + p.name
	}
	if body, err = json.Marshal(content); err == nil {
		err = p.server.Ask(ctx, method, path, contentType, body, answer)
	}
	if err == nil {
		p.stored, p.ttlLease, err = p.table.shard.Get(p.table.key(probeNamespace, p.name))
	}
	if err == nil && p.stored.Revision == 0 {
		err = clearance.ObjectionError("it does not keep them in this store, under " + p.table.prefix)
	}
	return body, err
}

func (p *probe) compare(ctx context.Context, op clearance.Op, method, contentType string, content any) error {
	var theirs, ours metav1.PartialObjectMetadata
	old := p.stored
	body, err := p.send(ctx, method, contentType, content, &theirs)
	if err != nil {
		return err
	}
	const differs = clearance.ObjectionError("it stores other bytes than the gateway would, as it does if it encrypts or changes them")
	if len(theirs.ManagedFields) != 1 || theirs.ManagedFields[0].Time == nil {
		return differs
	}
	now := theirs.ManagedFields[0].Time
	if op.Creates() && !now.Equal(&theirs.CreationTimestamp) {
		return errors.New("its clock passed into the next second during the write")
	}
	write, ok := apply(op, objects.Request{Namespace: probeNamespace, Name: p.name, ContentType: contentType, UserAgent: upstream.UserAgent, Body: body, Now: now.Time}, old)
	if !ok || json.Unmarshal(write.AppendReply(nil, p.stored.Revision, true), &ours) != nil ||
		!bytes.Equal(bytes.Replace(write.Value, []byte(ours.UID), []byte(theirs.UID), 1), p.stored.Value) {
		return differs
	}
	return nil
}
