package replica

import (
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A Check compares the replicas' keys, history and TTL leases at one place in their log. POST /check answers one.
type Check struct {
	Replicas []Hash `json:"replicas"`
	// Differing names those that were hashed and may not serve.
	Differing []string `json:"differing,omitempty"`
	// Rebuilding names the one of them that has set its files aside, to copy the others'.
	Rebuilding string `json:"rebuilding,omitempty"`
	// Undecided says that no replica may serve.
	Undecided bool `json:"undecided,omitempty"`

	asked []*topology.Replica // one for each of Replicas
}

// A Hash is one replica's part of a Check.
type Hash struct {
	ID string `json:"id"`
	Sums
	Problem string `json:"problem,omitempty"` // why there are no Sums
	// Copied is Status.Copied, or that the replica did not say. It then has whatever was wrong with its source, and so has no vote.
	Copied    bool `json:"copied,omitempty"`
	raftID    uint64
	learner   bool // it has no vote in Raft, and so none here
	compacted int64
	overtaken bool
}

// Sums are equal in replicas that are alike.
type Sums struct {
	Revision int64  `json:"revision"`
	Hash     uint32 `json:"hash"` // of keys and history
	Leases   uint32 `json:"leases"`
}

func (k *Check) where(ok func(Hash) bool) []Hash {
	return slices.DeleteFunc(slices.Clone(k.Replicas), func(r Hash) bool { return r.Problem != "" || !ok(r) })
}

func (k *Check) hashed() []Hash { return k.where(func(Hash) bool { return true }) }

func (k *Check) complete() bool { return len(k.hashed()) == len(k.Replicas) }

// comparable reports whether the hashes cover the same history.
func (k *Check) comparable() bool {
	hashed := k.hashed()
	return !slices.ContainsFunc(hashed, func(r Hash) bool { return r.compacted != hashed[0].compacted }) &&
		!slices.ContainsFunc(k.Replicas, func(r Hash) bool { return r.overtaken })
}

func alike(hashes []Hash) bool {
	return !slices.ContainsFunc(hashes, func(r Hash) bool { return r.Sums != hashes[0].Sums })
}

// judge returns the verdict that follows the open one, which may be nil, and fills in Differing and Undecided.
// trusted names the replica that an operator takes to be right, if any.
func (k *Check) judge(open *shardapi.Verdict, trusted string) shardapi.Verdict {
	if alike(k.hashed()) && (open == nil || k.complete()) {
		return shardapi.Verdict{}
	}
	wasBacked := func(r Hash) bool { return open != nil && !open.Suspends(r.raftID) }
	right, known := k.rightSums(wasBacked, trusted)
	overturned := len(k.where(func(r Hash) bool { return wasBacked(r) && (!known || r.Sums != right) })) > 0
	verdict := shardapi.Verdict{Disputed: true}
	for _, r := range k.Replicas {
		switch hashed := r.Problem == ""; {
		case hashed && known && r.Sums == right, !hashed && wasBacked(r) && !overturned:
			verdict.Backed = append(verdict.Backed, r.raftID)
		case hashed:
			k.Differing = append(k.Differing, r.ID)
		}
	}
	k.Undecided = len(verdict.Backed) == 0
	return verdict
}

// rightSums returns those of an independent majority. Without one, the replicas that were backed keep
// that while they agree, since their majority may now be down or be copies. Only then does the operator's word count.
func (k *Check) rightSums(wasBacked func(Hash) bool, trusted string) (right Sums, known bool) {
	voters := &Check{Replicas: slices.DeleteFunc(slices.Clone(k.Replicas), func(r Hash) bool { return r.learner })}
	for _, candidate := range voters.hashed() {
		side := voters.where(func(r Hash) bool { return r.Sums == candidate.Sums })
		independent := voters.where(func(r Hash) bool { return r.Sums == candidate.Sums && !r.Copied })
		if len(independent) > len(voters.Replicas)-len(side) {
			return candidate.Sums, true
		}
	}
	for _, side := range [][]Hash{k.where(wasBacked), k.where(func(r Hash) bool { return r.ID == trusted })} {
		if len(side) > 0 && alike(side) {
			return side[0].Sums, true
		}
	}
	return Sums{}, false
}

// outvoted returns a replica that is to give up its data, or "". All must have been hashed, so that the shard
// can spare one's log. The one that checked comes first, since that also ends its leadership.
func (k *Check) outvoted(checker string) string {
	if len(k.Differing) == 0 || k.Undecided || !k.complete() {
		return ""
	}
	return k.Differing[max(0, slices.Index(k.Differing, checker))]
}
