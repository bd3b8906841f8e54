package shardapi

import "encoding/json"

// An Opening is what an import records in a shard, as part of the JSON in Run.Outcome. A shard may open
// well past an etcd's last revision, and none of that etcd's keys has changed in between.
type Opening struct {
	OpenedAt int64           `json:",omitempty"`
	Imported []ImportedRange `json:",omitempty"`
}

// An ImportedRange is keys that came from one etcd, and the last revision of that etcd.
type ImportedRange struct {
	Keys KeyRange
	Last int64
}

// Opening is empty unless the last cutover was an import's.
func (r Run) Opening() Opening {
	var o Opening
	if json.Unmarshal([]byte(r.Outcome), &o) != nil {
		return Opening{}
	}
	return o
}

// Unchanged reports whether the keys have no event from a revision up to OpenedAt.
func (o Opening) Unchanged(keys KeyRange, from int64) bool {
	var last int64
	for _, r := range o.Imported {
		if !keys.endsBy(r.Keys.Start) && !r.Keys.endsBy(keys.Start) {
			last = max(last, r.Last)
		}
	}
	return last != 0 && from > last
}
