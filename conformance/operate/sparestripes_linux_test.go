package operate

import (
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

// A backup checks its shards when it has saved them, by the file that it began with.
func TestNewStripesThatDoNotServeYetFailNoBackup(t *testing.T) {
	t.Parallel()
	f, _ := foundThree(t, "{name: events, stripes: 2}")
	backingUp, before := f.admin(), f.file()
	f.edit("stripes: 2", "stripes: 3")
	target, err := topology.Change{From: before, To: f.file()}.Target()
	check(t, err)
	if len(target.Restriping()) == 0 {
		t.Fatal("the stripes do not change")
	}
	f.begin(target)
	check(t, backingUp.CheckShards(patient(t)))
}
