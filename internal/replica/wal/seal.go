package wal

// A Seal marks a log as its replica left it at a clean stop. It lasts until the log next changes
// in a way that Raft could rely on, or is marked proven. The zero Seal is none.
type Seal struct {
	Keepers uint64 // the peers that can confirm it, each as the bit of its ID
	Sum     uint64 // of the tokens that they gave
}

// SetSeal durably stores what Standing reports.
func (l *Log) SetSeal(seal Seal) error {
	return l.amend(func(c *change) { c.seal = seal })
}

// breaksSeal reports whether a change to a manifest ends its seal.
func (c *change) breaksSeal(before *manifest) bool {
	return len(c.entries) > 0 && !c.again || c.empties || c.prove || c.lost ||
		c.term != before.term || c.vote != before.vote || c.lineage != before.lineage
}
