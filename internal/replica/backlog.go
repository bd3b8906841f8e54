package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
)

const backlogAnswerWithin = time.Second

// A backlog is what a replica would send to a peer that lacks the end of its log.
type backlog struct {
	Bytes      int64 `json:"bytes"`
	IsSnapshot bool  `json:"is_snapshot"` // since it has dropped some of those entries

	// A new snapshot would take about StateBytes now, and KeyBytes once all history is compacted.
	StateBytes int64 `json:"state_bytes"`
	KeyBytes   int64 `json:"key_bytes"`
	CanSave    bool  `json:"can_save"`

	Commits bool `json:"commits"` // it has lately committed new entries
	Needs   bool `json:"needs"`   // it leads, and has no quorum without that peer
}

// serveBacklog serves GET /backlog?after=N&member=ID, for a peer whose log ends there.
func serveBacklog(c *core, w http.ResponseWriter, r *http.Request) error {
	after, err := strconv.ParseUint(r.FormValue("after"), 10, 64)
	if err != nil {
		return err
	}
	member, _ := strconv.ParseUint(r.FormValue("member"), 10, 64) // an older build names none
	stats := c.store.Load().Stats()
	room, _ := c.gauge.measure()
	b := backlog{
		Bytes:      c.log.BytesThrough(math.MaxUint64) - c.log.BytesThrough(after),
		StateBytes: stats.Used() + stats.HistoryBytes, KeyBytes: stats.Used(),
		CanSave: c.readable.Load() && !room.stuck && !c.gauge.failed.Load(),
	}
	first, _ := c.log.FirstIndex() // which has no error
	if after+1 < first {
		b.Bytes, b.IsSnapshot = c.log.Sizes().Snapshot, true
	}
	c.drive(func(n *consensus.Node) { b.Commits, b.Needs = c.role.healthy, n.Needs(member) })
	return json.NewEncoder(w).Encode(b)
}

func (o *opening) askBacklog(sender *topology.Replica, after uint64) (b backlog, ok bool) {
	ctx, cancel := context.WithTimeout(o.ctx, backlogAnswerWithin)
	defer cancel()
	err := o.ask(ctx, sender, http.MethodGet, fmt.Sprintf("/backlog?after=%d&member=%d", after, o.self.RaftID), &b)
	if err != nil {
		o.Log.Info("could not ask how much it has missed", "of", sender.ID, "error", err)
	}
	return b, err == nil
}
