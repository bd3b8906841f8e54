package shardapi

// An epoch begins at a multiple of RevisionsPerEpoch, which a restore or recovery takes from the clock.
const (
	EpochShift        = 30
	RevisionsPerEpoch = 1 << EpochShift
)

// MayHaveLostWrites is false for a shard at a revision that no restore, recovery or reopening has come before. Each of those
// takes it past the first epoch, and so does a split from such a shard.
func MayHaveLostWrites(revision int64) bool { return revision >= RevisionsPerEpoch }
