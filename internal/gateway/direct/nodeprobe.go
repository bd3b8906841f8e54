package direct

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	events "k8s.io/api/events/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/uuid"

	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/objects"
	"example.com/keyspace.git/internal/gateway/upstream"
)

const dryRun = "?dryRun=" + metav1.DryRunAll

// probeAsNode looks for what a new release could add, and the usual probe would miss: a rule for nodes, or stricter validation.
//
// It makes the most doubtful writes that the gateway takes. The node does not exist, and its Events have every field, long texts,
// and the names of other nodes and their pods. The apiserver must store them as the gateway would, and refuse what the gateway refuses.
func (d *Writer) probeAsNode(ctx context.Context, server clearance.APIServer, api schema.GroupResource) error {
	p, err := d.newProbe(server, api)
	if err != nil {
		return err
	}
	p.node = clearance.NodeNamed(p.name)
	if api.Group == coordination.GroupName {
		p.namespace = core.NamespaceNodeLease
		defer p.cleanUp(ctx, p.node)
		err = p.ownLease(ctx)
	} else {
		defer p.cleanUp(ctx, nil) // nodes may not delete Events
		err = p.othersEvent(ctx)
	}
	if err != nil {
		return fmt.Errorf("probe %s as a made-up node: %w", api, err)
	}
	return nil
}

func (p *probe) ownLease(ctx context.Context) error {
	stale, err := p.lease(ctx)
	if err != nil {
		return err
	}
	err = p.expectRefusal(ctx, "a stale renewal", http.StatusConflict, http.MethodPut, stale)
	if err != nil {
		return err
	}
	// A kubelet's Lease has its Node for an owner. This is a dry run, since the garbage collector would delete a Lease whose owner does not exist.
	owned := stale.DeepCopy()
	owned.ResourceVersion = fmt.Sprint(p.stored.Revision)
	owned.OwnerReferences = []metav1.OwnerReference{{APIVersion: "v1", Kind: "Node", Name: p.name, UID: uuid.NewUUID()}}
	_, err = p.ask(ctx, p.node, http.MethodPut, dryRun, owned, nil)
	return err
}

func (p *probe) othersEvent(ctx context.Context) error {
	err := p.expectRefusal(ctx, "a patch of a missing Event", http.StatusNotFound, http.MethodPatch, struct{}{})
	if err != nil {
		return err
	}
	other := madeUpName()
	meta := metav1.ObjectMeta{Name: p.name, Labels: map[string]string{"example.com/probe": ""}, Annotations: map[string]string{"probe": "<é>"}}
	pod := core.ObjectReference{APIVersion: "v1", Kind: "Pod", Namespace: p.namespace, Name: other, UID: uuid.NewUUID(), ResourceVersion: "1", FieldPath: "spec.containers{a}"}
	node := &core.ObjectReference{Kind: "Node", Name: other}
	if p.api.Group == events.GroupName {
		e := p.plainSeries()
		e.ObjectMeta, e.Regarding, e.Related, e.ReportingInstance, e.Note = meta, pod, node, other, strings.Repeat("n", objects.MostNoteBytes)
		return p.series(ctx, e)
	}
	// Kubernetes limits no text in an Event that has no eventTime, nor does it limit the type to two. So the gateway takes these.
	long := strings.Repeat("x", 2*objects.MostNoteBytes)
	e := p.plainEvent()
	e.ObjectMeta, e.InvolvedObject, e.Related, e.Source.Host, e.FirstTimestamp = meta, pod, node, other, e.LastTimestamp
	e.Type, e.Action, e.Reason, e.Message, e.ReportingController, e.ReportingInstance = "Probe", long, long, long, long, long
	err = p.event(ctx, e)
	if err != nil {
		return err
	}
	// The barest Event that the gateway takes, about an object that has no namespace.
	bare := *p
	bare.namespace = metav1.NamespaceDefault
	_, err = bare.ask(ctx, p.node, http.MethodPost, dryRun, &core.Event{ObjectMeta: metav1.ObjectMeta{GenerateName: p.name}, InvolvedObject: *node}, nil)
	return err
}

// expectRefusal makes a dry run of a write that the gateway would itself refuse with the given code.
func (p *probe) expectRefusal(ctx context.Context, what string, code int, method string, content any) error {
	_, err := p.ask(ctx, p.node, method, dryRun, content, nil)
	if err == nil {
		return clearance.ObjectionError("it takes " + what + ", which the gateway would refuse")
	}
	refusal, refused := errors.AsType[*upstream.StatusError](err)
	if refused && refusal.Code == code {
		return nil
	}
	return err
}
