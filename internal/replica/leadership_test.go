package replica

import (
	"testing"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/cpuload"
)

func TestOtherProgramsDoNotMakeAProtectedShardsMachineSlow(t *testing.T) {
	for _, c := range []struct {
		room                cpuload.Room
		ordinary, protected consensus.Slowness
	}{
		{cpuload.Room{}, 0, 0},
		{cpuload.Room{Known: true}, 1, 1},
		{cpuload.Room{Known: true, Busy: true}, 28, 1},
		{cpuload.Room{Known: true, Busy: true, Taken: true}, 50, 1},
		{cpuload.Room{Known: true, Busy: true, Withheld: 0.75}, 75, 75},
	} {
		ordinary, protected := slownessOf(c.room, false), slownessOf(c.room, true)
		if ordinary != c.ordinary || protected != c.protected {
			t.Errorf("%+v makes %d, and %d if protected; want %d and %d", c.room, ordinary, protected, c.ordinary, c.protected)
		}
	}
}
