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
		ordinary, protected := slownessOf(c.room, false, false), slownessOf(c.room, true, false)
		if ordinary != c.ordinary || protected != c.protected {
			t.Errorf("%+v makes %d, and %d if protected; want %d and %d", c.room, ordinary, protected, c.ordinary, c.protected)
		}
	}
}

func TestAStripesMachineIsSlowOnlyIfMostOfItIsWithheld(t *testing.T) {
	for withheld, want := range map[float64]bool{0.35: false, 0.5: false, 0.7: true} {
		slowness := slownessOf(cpuload.Room{Known: true, Withheld: withheld}, false, true)
		if slow := slowness >= consensus.SlowMachine; slow != want {
			t.Errorf("with %v withheld the slowness is %d, want a slow machine: %v", withheld, slowness, want)
		}
	}
}
