package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/version"
)

// standDownFor is long enough for a recovery to begin, and undoes one that was interrupted before that.
const standDownFor = 20 * time.Second

// foundByMajorityFor outlasts a round of the controller, which repeats its order for as long as that holds.
const foundByMajorityFor = 10 * time.Second

// addOverrideRoutes serves the orders by which an operator restarts a shard that is down, and the controller starts a new group.
func (p *process) addOverrideRoutes() {
	force := p.override((*core).forceLocked)
	p.Admin.HandleFunc("POST /force", p.withCore(func(c *core, w http.ResponseWriter, r *http.Request) error {
		for c.stripe == nil && c.log.Gap().After == 0 && !c.saver.replayed() { // or it would be sure of too little
			if !pause.For(r.Context(), tickEvery) || c.ctx.Err() != nil {
				return errors.New("this replica has not loaded its data: try again")
			}
		}
		force(w, r)
		return nil
	}))
	p.Admin.HandleFunc("GET /unsure", p.withCore(func(c *core, w http.ResponseWriter, _ *http.Request) error {
		return json.NewEncoder(w).Encode(c.store.Load().Unsure())
	}))
	p.Admin.HandleFunc("POST /yield", p.override(func(c *core, epoch uint64) error { return c.node.Yield(epoch) }))
	p.Admin.HandleFunc("POST /begin-empty", p.override(func(c *core, epoch uint64) error {
		return c.node.BeginEmpty(epoch, func(h wal.History) error { return c.log.Refound(h, members(c.self.Shard), writeEmpty(c.self.Shard)) })
	}))
	p.Admin.HandleFunc("POST /stand-down", p.verb(func(c *core, _ *http.Request) error {
		c.drive(func(n *consensus.Node) { n.StandDown(int(standDownFor / tickEvery)) })
		return nil
	}))
	p.Admin.HandleFunc("POST /found-by-majority", p.verb(func(c *core, _ *http.Request) error {
		c.drive(func(n *consensus.Node) { n.FoundByMajority(int(foundByMajorityFor / tickEvery)) })
		return nil
	}))
	p.Admin.HandleFunc("POST /vouch", p.verb(func(c *core, r *http.Request) (err error) {
		vouch := (*consensus.Node).Vouch
		if r.FormValue("despite-seal") == "true" {
			vouch = (*consensus.Node).VouchDespiteSeal
		}
		c.drive(func(n *consensus.Node) { err = vouch(n) })
		return err
	}))
}

// A forcing is what a replica knew when it was forced into an epoch.
type forcing struct {
	epoch uint64
	sure  int64 // the last revision that had certainly been committed
}

func (c *core) forceLocked(epoch uint64) error {
	stats, before := c.store.Load().Stats(), c.node.Status()
	if err := c.node.Force(epoch); err != nil {
		return err
	}
	sure := stats.Revision
	if before.Recovered() && stats.Epoch < before.Epoch { // an unfinished recovery may have committed the rest
		sure = c.sureIn(before.Epoch)
	}
	c.forced.Store(&forcing{epoch, sure})
	return nil
}

// sureIn returns the last revision that had certainly been committed before a recovery. That is 0 unless this process was forced.
func (p *process) sureIn(epoch uint64) int64 {
	if f := p.forced.Load(); f != nil && f.epoch == epoch {
		return f.sure
	}
	return 0
}

// override makes a handler for an order that takes an epoch, which begins in the newest cluster version. The order runs under the core's lock.
func (p *process) override(order func(c *core, epoch uint64) error) http.HandlerFunc {
	return p.verb(func(c *core, r *http.Request) error {
		epoch, err := strconv.ParseUint(r.FormValue("epoch"), 10, 64)
		if err != nil {
			return fmt.Errorf("epoch: %w", err)
		}
		if err := c.versions.raise(version.Newest); err != nil {
			return err
		}
		c.drive(func(*consensus.Node) { err = order(c, epoch) })
		return err
	})
}
