package fleet

import (
	"context"
	"fmt"
	"sync"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/tools/pager"

	"example.com/keyspace.git/internal/wire/pause"
)

// What the audit counts, if the nodes do not catch up in time.
const (
	StaleWatches  = "watches closed or out of date at the end"
	StaleStatuses = "pods with an old status at the end"
)

// A Snapshot has consistent lists of all that a crew's nodes may watch.
type Snapshot struct {
	Asked   time.Time
	Objects map[string][]Summary // by resource
}

// Stale counts what differs from a Snapshot.
type Stale struct{ Watches, Statuses int64 }

// AuditWatches must follow StopChanges. A watch that has once been found right is not looked at again, since other parts of a drill may still make changes.
func (c *Crew) AuditWatches(s Snapshot, stale *Stale) error {
	for _, n := range c.nodes {
		for _, i := range n.informers.running() {
			if i.verified = i.verified || i.isOpen() && i.equals(s.Objects[i.resource]); !i.verified {
				stale.Watches++
			}
		}
		stale.Statuses += n.kubelet.statuses.audit(s.Objects["pods"], s.Asked)
	}
	return nil
}

// auditWatches compares every watch's cache and every pod's status with the store's, until all agree or the time has passed.
func (f *Fleet) auditWatches(ctx context.Context, patience time.Duration) {
	for deadline := time.Now().Add(patience); ; {
		stale, err := f.compareWatches(ctx)
		if err == nil && stale == (Stale{}) {
			return
		}
		if time.Now().Before(deadline) && pause.For(ctx, time.Second) {
			continue
		}
		if err != nil {
			f.recorder.Unchecked("what the nodes watch", err)
		}
		f.recorder.Count(StaleWatches, stale.Watches)
		f.recorder.Count(StaleStatuses, stale.Statuses)
		return
	}
}

func (f *Fleet) compareWatches(ctx context.Context) (total Stale, err error) {
	asked := time.Now()
	snapshots := map[*crewProcess]Snapshot{}
	for _, c := range f.crews {
		snapshots[c] = Snapshot{asked, map[string][]Summary{}}
	}
	for resource := range watched {
		err := f.listAll(ctx, resource, func(s Summary) {
			for _, c := range f.watchersOf(resource, s) {
				snapshots[c].Objects[resource] = append(snapshots[c].Objects[resource], s)
			}
		})
		if err != nil {
			return total, fmt.Errorf("list %s: %w", resource, err)
		}
	}
	var mu sync.Mutex
	f.inEachCrew(func(c *crewProcess) error {
		var stale Stale
		err := c.call("AuditWatches", snapshots[c], &stale)
		mu.Lock()
		defer mu.Unlock()
		total = Stale{total.Watches + stale.Watches, total.Statuses + stale.Statuses}
		return err
	})
	return total, nil
}

// watchersOf returns the crews whose nodes may watch an object.
func (f *Fleet) watchersOf(resource string, s Summary) []*crewProcess {
	var node string
	switch resource {
	case "pods":
		node = s.Fields["spec.nodeName"]
	case "nodes":
		node = s.Name
	default:
		return f.crews
	}
	if _, c := f.named(node); c != nil {
		return []*crewProcess{c}
	}
	return nil
}

// listAll lists a resource. Of pods and Nodes it lists only this fleet's.
func (f *Fleet) listAll(ctx context.Context, resource string, take func(Summary)) error {
	labelSelector := ""
	if resource == "pods" || resource == "nodes" {
		labelSelector = PartLabel + "=" + f.Part
	}
	pages := pager.New(func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
		return selecting(resource, "", labelSelector, "").request(f.Admin.CoreV1().RESTClient(), o).Do(ctx).Get()
	})
	pages.PageSize = listPage
	return pages.EachListItem(ctx, metav1.ListOptions{}, func(o runtime.Object) error {
		take(summarize(o.(object)))
		return nil
	})
}
