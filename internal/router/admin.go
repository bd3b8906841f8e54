package router

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/doorman"
)

// Status is what a router's /status says.
type Status struct {
	ID     string        `json:"id"`
	Shards []ShardStatus `json:"shards"`
	// SendsAway says why the router sends clients to other routers, if it does.
	SendsAway string `json:"sends_away,omitempty"`
	// Uncertified has the endpoints whose host the router's certificate does not list.
	Uncertified []string `json:"uncertified,omitempty"`
	// HeedsReopening is false only in an earlier release, beside which `keyspace reopen` refuses.
	HeedsReopening bool `json:"heeds_reopening"`
	// Lineage is the first that the router followed. It is restarted to follow another.
	Lineage uint64 `json:"lineage,omitempty"`
}

// ShardStatus is a router's view of a shard that it serves.
type ShardStatus struct {
	Name     string `json:"name"`
	Healthy  bool   `json:"healthy"` // it is committing
	Term     uint64 `json:"term"`
	Revision int64  `json:"revision"`
}

func (r *router) handleAdmin(mux *http.ServeMux) {
	firstLineage := r.cluster.Kin.Lineage()
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		status := Status{ID: r.self.ID, HeedsReopening: true, SendsAway: r.doorman.Why(), Lineage: cmp.Or(firstLineage, r.cluster.Kin.Lineage())}
		self := cmp.Or(r.cluster.Latest().Router(r.self.ID), r.self) // its names change without a restart
		status.Uncertified = slices.DeleteFunc(self.Endpoints(self.Ports[0]), r.trust.Covers)
		for _, s := range r.servedShards() {
			view := r.shards[s].client.View()
			status.Shards = append(status.Shards, ShardStatus{s.Name, r.shards[s].commitsEveryKey(), view.Term, view.Revision})
		}
		writeJSON(w, http.StatusOK, status)
	})
	mux.HandleFunc("GET "+doorman.Path, func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, r.groupsByReach(true)) })
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, "ok") })
	// One shard or stripe that is down must not take the router away from the others.
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !slices.ContainsFunc(r.servedShards(), func(s *topology.Shard) bool { return r.shards[s].commitsAnyKey() }) {
			http.Error(w, "none of this router's shards is committing", http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(w, "ok")
	})
}
