package state

import (
	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/packing"
)

// TrimDictionaries has WriteTo leave out all text that none of the snapshot's values takes, so that it keeps nothing of deleted ones.
// That renames the dictionaries, so no entry that the shard has logged may run on the result, nor one that a stripe holds. None does on a backup.
//
// It reads every value, calls goOn now and then, and ends at its error.
func (p *Snapshot) TrimDictionaries(goOn func() error) error {
	trimmer := packing.NewTrimmer(p.dictionaries)
	err := p.eachVersion(func(v *mvcc.Version, _ int64) int {
		if !v.Packed() {
			return int(v.Size())
		}
		_ = trimmer.Keep(v.Key(), v.Value()) // a damaged value is saved as it is, and must not cost the backup of the others
		return unpackCost * int(v.PlainSize())
	}, goOn)
	if err != nil {
		return err
	}
	open := p.open
	p.trimmed, p.open = trimmer.Trimmed(), nil
	for _, d := range open {
		if trimmed := p.trimmed[d.ID()]; trimmed != nil {
			p.open = append(p.open, trimmed)
		}
	}
	return nil
}
