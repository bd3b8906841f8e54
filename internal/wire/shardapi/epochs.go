package shardapi

// An epoch begins at a multiple of RevisionsPerEpoch, which a restore or recovery takes from the clock.
const (
	EpochShift        = 30
	RevisionsPerEpoch = 1 << EpochShift
)
