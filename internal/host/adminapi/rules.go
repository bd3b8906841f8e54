package adminapi

import (
	"context"
	"errors"
	"sync"
	"syscall"

	"example.com/keyspace.git/internal/cluster/access"
)

// RulesAt returns, by admin address, the admission rules in force at each router or supervisor that answers.
// silent has the addresses that give no sign, and closed those that refuse connections, as a firewall can for one that runs.
func (c *Client) RulesAt(ctx context.Context, addresses []string) (answers map[string]access.Config, silent, closed []string) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers = map[string]access.Config{}
	for _, address := range addresses {
		asking.Go(func() {
			ctx, cancel := c.patienceFor(ctx, address, reportTimeout)
			defer cancel()
			var rules access.Config
			err := c.Get(ctx, address, "/rules", &rules)
			mu.Lock()
			defer mu.Unlock()
			if refused := new(refusal); err == nil {
				answers[address] = rules
			} else if errors.Is(err, syscall.ECONNREFUSED) {
				closed = append(closed, address)
			} else if !errors.As(err, &refused) {
				silent = append(silent, address)
			}
		})
	}
	asking.Wait()
	return answers, silent, closed
}
