package host

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/tenure"
	"example.com/keyspace.git/internal/wire/pause"
)

// A router outlives its machine's disk and supervisor, and shards move meanwhile. With only cluster.yaml to go by, it would lose them member by member.
// So while its supervisor does not keep that file current, it asks other machines where the replicas are. Any copy of its lineage will do, since all are committed.
//
// A command restarts only the routers that answer. One that has missed a change of layout is turned away by the replicas, and begins again by itself from the latest file.

// serveCurrent fails while the machine's cluster.yaml is behind its copy of the catalog.
func (l *Local) serveCurrent(*http.Request) (any, error) {
	if has, saved := l.clerk.Copy().FileRevision, l.standing.Load().site.Revision; has > saved {
		return nil, fmt.Errorf("this machine has yet to save the file of revision %d", has)
	}
	return nil, nil
}

// A hearsay is a router's way to other machines' copies of the catalog.
type hearsay struct {
	*follower
	client *adminapi.Client
	tenure *tenure.Router
}

func (h hearsay) run(ctx context.Context) {
	defer h.client.Close()
	for pause.For(ctx, pause.ToBeat(followPoll)) {
		if h.tenure.IsOutdated() || !h.isSupervised(ctx) {
			h.ask(ctx, sample(h.site.cluster.Latest().Stores(), askedAtOnce))
		}
		if h.tenure.IsOutdated() && h.hasAnotherLayout() {
			h.tenure.GiveWay()
		}
	}
}

func (h hearsay) get(ctx context.Context, m *topology.Machine, path string, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return h.client.Get(ctx, m.AdminAddress, path, reply)
}

func (h hearsay) isSupervised(ctx context.Context) bool {
	err := h.get(ctx, h.self.Machine, "/catalog/current", nil)
	return err == nil || adminapi.StatusOf(err) == http.StatusNotFound // the second is of a release with no catalog
}

func (h hearsay) ask(ctx context.Context, machines []*topology.Machine) {
	_, heard := h.present()
	var asking sync.WaitGroup
	for _, m := range machines {
		asking.Go(func() {
			var v adminapi.View
			if h.get(ctx, m, fmt.Sprint("/catalog?after=", heard), &v) == nil {
				h.hear(&v.State)
			}
		})
	}
	asking.Wait()
}

// hasAnotherLayout reports whether the router would serve other shards or stripes if it began again.
func (h hearsay) hasAnotherLayout() bool {
	started, latest := h.site.cluster, h.site.cluster.Latest()
	now := latest.Router(h.self.ID)
	return now != nil && now.Machine.Name == h.self.Machine.Name && layoutOf(latest, now) != layoutOf(started, started.Router(h.self.ID))
}

func (f *follower) hear(state *catalog.State) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if lineage, saved, err := f.site.dir.position(); err != nil || state.Lineage.ID != lineage || state.FileRevision < saved || state.FileRevision <= f.heard {
		return
	}
	if file, err := f.site.cluster.ParseLater([]byte(state.File)); err == nil && file.WantedOn(f.self.ID) == f.self.Machine.Name {
		f.log.Warn("this machine's supervisor does not bring the cluster file, so the router follows another's", "revision", state.FileRevision)
		file.Path = f.site.cluster.Path
		f.site.cluster.Follow(file)
		f.latest, f.heard = file, state.FileRevision
	}
}

// present returns the site with the latest file, and that file's revision if it came from another machine.
func (f *follower) present() (_ *site, heard uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := *f.site
	now.cluster, now.readAfter, now.Lineage.ID = f.latest, f.seen, f.site.cluster.Kin.Lineage()
	return &now, f.heard
}
