package replica

import (
	"os"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// With this switch a get of a bulk shard waits for no other key's writer. It is off because such a get then settles only its own key,
// which is less than the manual promises. Turn it on only to compare the two: see journal/what-a-get-settles.md.
var ownKeys = os.Getenv("KEYSPACE_GETS_SETTLE_OWN_KEYS") != ""

func (c *core) getsSettleOwnKeys() bool {
	return ownKeys && c.stripe == nil && c.self.Shard.Class.Policy().Floods
}

// ownKeysOf returns nil unless the reads need to settle only some keys.
func (c *core) ownKeysOf(group []question) (keys []proposer.Key) {
	for _, q := range group {
		if q.Op != shardapi.OpGets || !c.getsSettleOwnKeys() {
			return nil
		}
		for r := codec.NewReader(q.Body); r.Len() > 0; {
			keys = append(keys, proposer.KeyOf(r.Bytes()))
		}
	}
	return keys
}

func (c *core) readKeys(keys []proposer.Key, done func(ok bool)) {
	c.drive(func(n *consensus.Node) {
		if c.role.healthy {
			c.proposer.ReadKeys(n, keys, c.now(), done)
		} else {
			done(false)
		}
	})
}
