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
	used := map[packing.ID]bool{}
	trimmer, err := p.findUsedText(func(id packing.ID) bool { used[id] = true; return true }, goOn)
	if err != nil {
		return err
	}
	open := p.open
	p.trimmed, p.open = map[*packing.Dictionary]*packing.Dictionary{}, nil
	for id := range used {
		if d := p.dictionaries.For(id); d != nil && p.trimmed[d] == nil {
			p.trimmed[d] = trimmer.Trimmed(d)
		}
	}
	for _, d := range open {
		if trimmed := p.trimmed[p.dictionaries.Find(d.ID())]; trimmed != nil {
			p.open = append(p.open, trimmed)
		}
	}
	return nil
}

// findUsedText reads the values that were packed with the wanted dictionaries.
func (p *Snapshot) findUsedText(wanted func(packing.ID) bool, goOn func() error) (*packing.Trimmer, error) {
	trimmer := packing.NewTrimmer(p.dictionaries)
	return trimmer, p.eachVersion(func(v *mvcc.Version, _ int64) int {
		if id, _ := packing.Header(v.Value()); !v.Packed() || !wanted(id) {
			return len(v.Key())
		}
		_ = trimmer.Keep(v.Key(), v.Value()) // a damaged value stays as it is, and must not hold up the others
		return unpackCost * int(v.PlainSize())
	}, goOn)
}
