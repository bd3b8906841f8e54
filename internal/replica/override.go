package replica

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
)

// standDownFor is long enough for a recovery to begin, and undoes one that was interrupted before that.
const standDownFor = 20 * time.Second

// addOverrideRoutes serves the orders by which an operator restarts a shard that is down.
func (p *process) addOverrideRoutes() {
	p.Admin.HandleFunc("POST /force", p.override("epoch", (*consensus.Node).Force))
	p.Admin.HandleFunc("POST /yield", p.override("epoch", (*consensus.Node).Yield))
	p.Admin.HandleFunc("POST /stand-down", p.verb(func(c *core, _ *http.Request) error {
		c.drive(func(n *consensus.Node) { n.StandDown(int(standDownFor / tickEvery)) })
		return nil
	}))
	p.Admin.HandleFunc("POST /vouch", p.verb(func(c *core, _ *http.Request) (err error) {
		c.drive(func(n *consensus.Node) { err = n.Vouch() })
		return err
	}))
}

// override makes a handler for an order that takes one number.
func (p *process) override(parameter string, order func(*consensus.Node, uint64) error) http.HandlerFunc {
	return p.verb(func(c *core, r *http.Request) error {
		value, err := strconv.ParseUint(r.FormValue(parameter), 10, 64)
		if err != nil {
			return fmt.Errorf("%s: %w", parameter, err)
		}
		c.drive(func(n *consensus.Node) { err = order(n, value) })
		return err
	})
}
