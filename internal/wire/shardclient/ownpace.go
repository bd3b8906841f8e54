package shardclient

import (
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/cpuload"
)

// ownPace returns session.Options.OwnPace for one of so many stripes.
func ownPace(class topology.Class, stripes int) func() time.Duration {
	longest := class.Policy().RouterPace(stripes)
	if longest == 0 {
		return nil
	}
	return func() time.Duration { return cpuload.Now().Between(0, longest) }
}
