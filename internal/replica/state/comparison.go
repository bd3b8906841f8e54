package state

import (
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// checkpointLife outlasts a comparison. Until then a checkpoint keeps leases in memory that have ended.
const checkpointLife = 10 * time.Minute

// A comparison is the state's part in comparing a group's replicas. The replica's check.go has the protocol.
type comparison struct {
	checkpoint checkpoint        // no snapshot has it, so a replica that starts from a later one cannot be hashed there
	verdict    *shardapi.Verdict // nil unless the replicas were last found to differ
}

// A checkpoint is the state at one place in the log. TTL leases change without a revision, so a revision could not name it.
type checkpoint struct {
	name       uint64
	at         time.Duration
	revision   int64
	hashLeases func() uint32
}

func (c *comparison) run(command *shardapi.Command, at position, ls *leases) shardapi.Code {
	r := codec.NewReader(command.Body)
	next := *c
	if command.Op == shardapi.OpCheckpoint {
		next.checkpoint = checkpoint{r.Uint(), at.clock, at.revision, ls.hasher()}
	} else if next.verdict = shardapi.ReadVerdict(&r); !next.verdict.Disputed {
		next.verdict = nil
	}
	if r.Err() != nil {
		return shardapi.Malformed
	}
	*c = next
	return shardapi.OK
}

func (c *comparison) forgetCheckpoint(now time.Duration) {
	if now-c.checkpoint.at > checkpointLife {
		c.checkpoint = checkpoint{}
	}
}

// dispute returns the verdict that binds the replicas in an epoch, or nil.
func (c *comparison) dispute(epoch uint64) *shardapi.Verdict {
	if c.verdict == nil || c.verdict.Epoch != epoch {
		return nil
	}
	return c.verdict
}

// hashCheckpoint answers OpHashCheckpoint.
func (x *execution) hashCheckpoint(body []byte) (code shardapi.Code) {
	r, at := codec.NewReader(body), x.store.comparison.checkpoint
	if at.hashLeases == nil || at.name != r.Uint() {
		return shardapi.Resend
	}
	hashes := shardapi.Hashes{Revision: at.revision, Compacted: x.compacted}
	if hashes.Keys, code = x.hashKeys(at.revision); code == shardapi.OK {
		x.unlocked(func() { hashes.Leases = at.hashLeases() })
		x.out = hashes.Append(x.out[:0])
	}
	return code
}
