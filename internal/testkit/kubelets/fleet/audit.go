package fleet

import (
	"context"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/tools/pager"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// stalledAfter is how long the audit waits for watches that owe writes and bring none.
const stalledAfter = 15 * time.Second

// watchAsAdmin lists the Leases and the Nodes first, as an informer does. An apiserver ends a watch that
// is still sending thousands of objects when their changes pile up behind them.
func (f *Fleet) watchAsAdmin(ctx context.Context) error {
	nodes, leases := f.Admin.CoreV1().Nodes(), f.Admin.CoordinationV1().Leases(corev1.NamespaceNodeLease)
	nodeList, err := nodes.List(ctx, metav1.ListOptions{Limit: 1})
	if err != nil {
		return err
	}
	leaseList, err := leases.List(ctx, metav1.ListOptions{})
	if err != nil {
		return err
	}
	for i := range leaseList.Items {
		f.noteRenewal(&leaseList.Items[i])
	}
	renewals := f.Recorder.Flow(record.Leases)
	if err := f.watch(ctx,
		&watcher{start: nodes.Watch, version: nodeList.ResourceVersion, see: f.seeReadiness},
		&watcher{start: leases.Watch, version: leaseList.ResourceVersion, see: func(lease metav1.Object) {
			if f.noteRenewal(lease) {
				renewals.Deliver(time.Since(renewed(lease.(*coordinationv1.Lease))))
			}
		}},
	); err != nil || !f.WatchEvents {
		return err
	}
	flood, quiet := f.Recorder.Flow(record.Events), f.Recorder.Flow(record.Quiet)
	return f.watch(ctx, &watcher{start: f.Admin.CoreV1().Events("").Watch, once: true, see: func(object metav1.Object) {
		event, flow := object.(*corev1.Event), flood
		if event.Namespace == quietNamespace {
			flow = quiet
		}
		if n := f.named(event.Source.Host); n != nil { // the controller manager has Events too
			flow.Deliver(time.Since(n.ledger.deliver(versionOf(event))))
		}
	}})
}

// noteRenewal reports whether the administrator had not seen this version of a Lease.
func (f *Fleet) noteRenewal(lease metav1.Object) bool {
	n := f.named(lease.GetName())
	return n != nil && n.heartbeat.seen.Swap(revision(lease)) < revision(lease)
}

func (f *Fleet) seeReadiness(object metav1.Object) {
	for _, c := range object.(*corev1.Node).Status.Conditions {
		if n := f.named(object.GetName()); n != nil && c.Type == corev1.NodeReady && c.Status != corev1.ConditionTrue && !n.notReady.Swap(true) {
			f.Recorder.Count(record.DeadNodes, 1)
		}
	}
}

// Audit stops the writes. It then checks that the store has each that was acknowledged and none that was refused,
// and that the watches brought them. Flood must have returned.
func (f *Fleet) Audit(ctx context.Context) {
	f.stopWriting()
	f.writing.Wait()
	for _, n := range f.nodes {
		n.notReady.Store(true) // it renews no more, so it may be marked
	}
	for owed, since := f.undelivered(), time.Now(); owed > 0; {
		if time.Since(since) > stalledAfter || !pause.For(ctx, 200*time.Millisecond) {
			f.Recorder.Count(record.Undelivered, owed)
			break
		}
		if left := f.undelivered(); left < owed {
			owed, since = left, time.Now()
		}
	}
	if err := f.auditLeases(ctx); err != nil {
		f.Recorder.Unchecked("the Leases", err)
	}
	if err := f.auditEvents(ctx); err != nil {
		f.Recorder.Unchecked("the Events", err)
	}
}

func (f *Fleet) undelivered() (owed int64) {
	for _, n := range f.nodes {
		if f.WatchEvents {
			owed += n.ledger.undelivered()
		}
		if n.heartbeat.seen.Load() < revision(n.heartbeat.lease) {
			owed++
		}
		if n.markSeen.Load() < n.markStored.Load() {
			owed++
		}
	}
	return owed
}

func (f *Fleet) auditLeases(ctx context.Context) error {
	list, err := f.Admin.CoordinationV1().Leases(corev1.NamespaceNodeLease).List(ctx, metav1.ListOptions{})
	if err != nil {
		return err
	}
	listed := map[string]*coordinationv1.Lease{}
	for i := range list.Items {
		listed[list.Items[i].Name] = &list.Items[i]
	}
	for _, n := range f.nodes {
		n.heartbeat.check(listed[n.name])
	}
	return nil
}

func (f *Fleet) auditEvents(ctx context.Context) error {
	listed := map[*node]map[int]int32{}
	for _, n := range f.nodes {
		listed[n] = map[int]int32{}
	}
	pages := pager.New(func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
		return f.Admin.CoreV1().Events("").List(ctx, o)
	})
	pages.PageSize = 5000
	if err := pages.EachListItem(ctx, metav1.ListOptions{}, func(object runtime.Object) error {
		event := object.(*corev1.Event)
		if n := f.named(event.Source.Host); n != nil {
			listed[n][versionOf(event).event] = event.Count
		}
		return nil
	}); err != nil {
		return err
	}
	for n, counts := range listed {
		n.ledger.audit(counts)
	}
	return nil
}
