package adminapi

import (
	"context"
	"sync"

	"example.com/keyspace.git/internal/cluster/access"
)

// RulesAt returns, by admin address, the admission rules in force at each router or supervisor that answers.
func (c *Client) RulesAt(ctx context.Context, addresses []string) map[string]access.Config {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := map[string]access.Config{}
	for _, address := range addresses {
		asking.Go(func() {
			var rules access.Config
			if c.Get(ctx, address, "/rules", &rules) == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[address] = rules
			}
		})
	}
	asking.Wait()
	return answers
}
