package host

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

// A router outlives its machine's disk and supervisor, and shards move meanwhile. With only cluster.yaml to go by, it would lose them member by member.
// So while its supervisor does not keep that file current, it asks other machines where the replicas are. Any copy of its lineage will do, since all are committed.

// serveCurrent fails while the machine's cluster.yaml is behind its copy of the catalog.
func (l *Local) serveCurrent(*http.Request) (any, error) {
	if has, saved := l.clerk.Copy().FileRevision, l.standing.Load().site.Revision; has > saved {
		return nil, fmt.Errorf("this machine has yet to save the file of revision %d", has)
	}
	return nil, nil
}

func (f *follower) followHearsay(ctx context.Context, client *adminapi.Client) {
	defer client.Close()
	get := func(address, path string, reply any) error {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		return client.Get(ctx, address, path, reply)
	}
	for pause.For(ctx, pause.ToBeat(followPoll)) {
		if err := get(f.self.Machine.AdminAddress, "/catalog/current", nil); err == nil || adminapi.StatusOf(err) == http.StatusNotFound { // the second is of a release with no catalog
			continue
		}
		stores, path := f.site.cluster.Latest().Stores(), fmt.Sprint("/catalog?after=", f.heard.Load())
		var asking sync.WaitGroup
		for _, m := range sample(stores, askedAtOnce) {
			asking.Go(func() {
				var v adminapi.View
				if get(m.AdminAddress, path, &v) == nil {
					f.hear(&v.State)
				}
			})
		}
		asking.Wait()
	}
}

func (f *follower) hear(state *catalog.State) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if lineage, saved, err := f.site.dir.position(); err != nil || state.Lineage.ID != lineage || state.FileRevision < saved || state.FileRevision <= f.heard.Load() {
		return
	}
	if file, err := f.site.cluster.ParseLater([]byte(state.File)); err == nil && file.WantedOn(f.self.ID) == f.self.Machine.Name {
		f.log.Warn("this machine's supervisor does not bring the cluster file, so replicas are found by another's", "revision", state.FileRevision)
		f.site.cluster.Follow(file)
		f.heard.Store(state.FileRevision)
	}
}
