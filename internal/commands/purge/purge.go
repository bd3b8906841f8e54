// Package purge deletes a range of keys in small steps. One delete is one
// revision, which holds up its shard and goes to each watcher in one message.
package purge

import (
	"bytes"
	"context"
	"fmt"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// StepKeys is how many keys List should return at most.
const StepKeys = 500

// A Purge says how to reach a store.
type Purge struct {
	// List returns the first keys of a range, in order.
	List   func(context.Context, shardapi.KeyRange) ([][]byte, error)
	Delete func(context.Context, shardapi.KeyRange) error
}

// Run goes through a bounded range once, so a key that is written meanwhile may stay.
func (p Purge) Run(ctx context.Context, rest shardapi.KeyRange) error {
	for bytes.Compare(rest.Start, rest.End) < 0 {
		keys, err := p.List(ctx, rest)
		if err != nil || len(keys) == 0 {
			return err
		}
		for _, key := range keys {
			if bytes.Compare(key, rest.Start) < 0 || bytes.Compare(key, rest.End) >= 0 {
				return fmt.Errorf("a list from %q to %q has the key %q, so no more is deleted", rest.Start, rest.End, key)
			}
			rest.Start = append(bytes.Clone(key), 0)
		}
		if err := p.Delete(ctx, shardapi.KeyRange{Start: keys[0], End: rest.Start}); err != nil {
			return err
		}
	}
	return nil
}
