package fleet

import (
	"context"
	"path"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes/scheme"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// UndeliveredByStore counts the acknowledged renewals that a watch at the store did not bring.
// If only the watch at an apiserver lacks some, they were lost beyond the store.
const UndeliveredByStore = "renewals that the store never delivered"

func (f *Fleet) leaseWatcher() *watcher {
	leases, renewals := f.Admin.CoordinationV1(), f.recorder.Flow(record.Leases)
	return &watcher{
		start: bulkWatch(leases.RESTClient(), corev1.NamespaceNodeLease, "leases"),
		list: func(ctx context.Context) (string, error) {
			list, err := leases.Leases(corev1.NamespaceNodeLease).List(ctx, metav1.ListOptions{})
			if err != nil {
				return "", err
			}
			for _, lease := range list.Items {
				if node, c := f.named(lease.Name); c != nil {
					c.tell(&c.news.Renewals, Sighting{Node: node, Number: revision(&lease), Listed: true})
				}
			}
			return list.ResourceVersion, nil
		},
		see: func(lease metav1.Object) {
			if node, c := f.named(lease.GetName()); c != nil {
				c.tell(&c.news.Renewals, Sighting{Node: node, Number: revision(lease)})
				renewals.Deliver(time.Since(renewed(lease.(*coordinationv1.Lease))))
			}
		},
	}
}

// watchStore follows the fleet's Leases at the store, with the client that an apiserver uses, until ctx ends.
func (f *Fleet) watchStore(ctx context.Context) error {
	prefix := path.Join(f.StorePrefix, "leases", corev1.NamespaceNodeLease, f.own("node-"))
	note := func(key []byte, revision int64, listed bool) {
		if node, c := f.named(path.Base(string(key))); c != nil {
			c.tell(&c.news.StoredRenewals, Sighting{Node: node, Number: revision, Listed: listed})
		}
	}
	listing, cancel := call(ctx)
	defer cancel()
	list, err := f.LeaseStore.Get(listing, prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return err
	}
	for _, kv := range list.Kvs {
		note(kv.Key, kv.ModRevision, true)
	}
	go func() {
		for changes := range f.LeaseStore.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(list.Header.Revision+1)) {
			if err := changes.Err(); err != nil && ctx.Err() == nil {
				f.recorder.Unchecked("the watch at the store", err)
			}
			for _, change := range changes.Events {
				note(change.Kv.Key, change.Kv.ModRevision, false)
			}
			var first coordinationv1.Lease // which has waited longest. One that the apiservers encrypt is not timed
			if len(changes.Events) > 0 && runtime.DecodeInto(scheme.Codecs.UniversalDeserializer(), changes.Events[0].Kv.Value, &first) == nil {
				f.recorder.Flow(StoredLeases).Deliver(time.Since(renewed(&first)))
			}
		}
	}()
	return nil
}

// A trail is what one watcher has seen of one Lease. It is safe for concurrent use.
type trail struct {
	mu             sync.Mutex
	listed, latest int64   // revisions
	brought        []int64 // by its watches
}

// add reports false for a renewal that comes twice or out of order.
func (t *trail) add(s Sighting) (inOrder bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.Number < t.latest || s.Number == t.latest && !s.Listed {
		return false
	}
	if t.latest = s.Number; s.Listed {
		t.listed = s.Number
	} else {
		t.brought = append(t.brought, s.Number)
	}
	return true
}

// lacks counts the revisions that no watch has brought, and that no list has overtaken.
func (t *trail) lacks(acknowledged []int64) (n int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, revision := range acknowledged {
		if _, brought := slices.BinarySearch(t.brought, revision); !brought && revision > t.listed {
			n++
		}
	}
	return n
}
