package shardapi

import "encoding/json"

// A Reopening is what `keyspace reopen` records in a shard, as part of the JSON in Run.Outcome.
// The shard's leases have lived on in an etcd, whose writes it lacks.
type Reopening struct {
	// FirstRenewable is above the LeaseFacts.Grant of each of those leases, and above that of no later one.
	FirstRenewable uint64 `json:",omitempty"`
}

// Reopening is empty unless the shard has been reopened, and no import has cut over to it since.
func (r Run) Reopening() Reopening {
	var o Reopening
	if json.Unmarshal([]byte(r.Outcome), &o) != nil {
		return Reopening{}
	}
	return o
}
