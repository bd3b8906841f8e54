package replica

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/wal"
)

// standDownFor is long enough for a recovery to begin, and undoes one that was interrupted before that.
const standDownFor = 20 * time.Second

// addOverrideRoutes serves the orders by which an operator restarts a shard that is down.
func (p *process) addOverrideRoutes() {
	p.Admin.HandleFunc("POST /force", p.override(func(c *core, epoch uint64) error { return c.node.Force(epoch) }))
	p.Admin.HandleFunc("POST /yield", p.override(func(c *core, epoch uint64) error { return c.node.Yield(epoch) }))
	p.Admin.HandleFunc("POST /begin-empty", p.override(func(c *core, epoch uint64) error {
		return c.node.BeginEmpty(epoch, func(h wal.History) error { return c.log.Refound(h, members(c.self.Shard), writeEmpty(c.self.Shard)) })
	}))
	p.Admin.HandleFunc("POST /stand-down", p.verb(func(c *core, _ *http.Request) error {
		c.drive(func(n *consensus.Node) { n.StandDown(int(standDownFor / tickEvery)) })
		return nil
	}))
	p.Admin.HandleFunc("POST /vouch", p.verb(func(c *core, _ *http.Request) (err error) {
		c.drive(func(n *consensus.Node) { err = n.Vouch() })
		return err
	}))
}

// override makes a handler for an order that takes an epoch, and runs under the core's lock.
func (p *process) override(order func(c *core, epoch uint64) error) http.HandlerFunc {
	return p.verb(func(c *core, r *http.Request) error {
		epoch, err := strconv.ParseUint(r.FormValue("epoch"), 10, 64)
		if err != nil {
			return fmt.Errorf("epoch: %w", err)
		}
		c.drive(func(*consensus.Node) { err = order(c, epoch) })
		return err
	})
}
