package host

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/host/adminapi"
)

const askTimeout = time.Second

// answers are the views of other supervisors of the cluster, by address.
type answers map[string]adminapi.View

// ask leaves out the files that a machine with a state does not need.
func (l *Local) ask(ctx context.Context, addresses []string, has *catalog.State) answers {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	all := answers{}
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		if address == "" || address == l.address {
			continue
		}
		asking.Go(func() {
			var v adminapi.View
			err := l.client.Get(ctx, address, fmt.Sprintf("/catalog?lineage=%d&has=%d", has.Lineage.ID, has.Revision), &v)
			if adminapi.StatusOf(err) == http.StatusNotFound || err == nil && v.State.Cluster == l.own.ID { // the first is of a release with no catalog
				mu.Lock()
				defer mu.Unlock()
				all[address] = v
			}
		})
	}
	asking.Wait()
	return all
}

// of returns the answers of the machines that have joined a lineage.
func (all answers) of(lineage catalog.Lineage) answers {
	some := maps.Clone(all)
	maps.DeleteFunc(some, func(_ string, v adminapi.View) bool { return v.State.Revision == 0 || v.State.Lineage != lineage })
	return some
}

// latest returns the latest state of each lineage that came with its file, from the last restore's to the first founding's.
func (all answers) latest() (states []*catalog.State) {
	for _, v := range all {
		if v.State.Revision > 0 && v.State.File != "" {
			states = append(states, &v.State)
		}
	}
	slices.SortFunc(states, func(a, b *catalog.State) int {
		return cmp.Or(cmp.Compare(b.Lineage.Epoch, a.Lineage.Epoch), cmp.Compare(b.Lineage.ID, a.Lineage.ID), cmp.Compare(b.Revision, a.Revision))
	})
	return slices.CompactFunc(states, func(a, b *catalog.State) bool { return a.Lineage == b.Lineage })
}
