package replica

import (
	"context"

	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// answerFailedSwaps reads again for those of one router, and answers them, until ctx ends.
func (c *core) answerFailedSwaps(ctx context.Context, r *router, ready *mailbox[*proposer.FailedSwap]) {
	unflushed := 0
	read := func(txn []byte) shardapi.Reply {
		reply := c.store.Load().ReadFor(state.Asker{MostWork: state.CheapReadWork, Linearizable: true}, shardapi.OpReadTxn, txn, nil)
		if unflushed += len(reply.Body); !c.honours(r.claim) || c.comparer.suspended() {
			return shardapi.Reply{Code: shardapi.Resend}
		}
		return reply
	}
	for swaps := range ready.batches(ctx) {
		for i, s := range swaps {
			if s.Answer(read); unflushed >= largeReplyBytes || i == len(swaps)-1 {
				r.conn.Flush()
				unflushed = 0
			}
		}
	}
}
