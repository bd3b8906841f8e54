package cpuload

import (
	"math"
	"testing"
)

func TestOnlyOthersLoadTakesAMachinesRoom(t *testing.T) {
	for name, c := range map[string]struct {
		sample times
		want   Room
	}{
		"half idle":                        {times{busy: 4, idle: 4, own: 1}, Room{Known: true}},
		"nearly idle, on a busy host":      {times{busy: 0.48, idle: 7.52, withheld: 0.24}, Room{Known: true, Withheld: 0.1}},
		"half idle, on a busy host":        {times{busy: 4, idle: 4, withheld: 2, own: 1}, Room{Known: true, Withheld: 0.5}},
		"full of other work":               {times{busy: 7.8, idle: 0.2, own: 0.5}, Room{Known: true, Busy: true, Taken: true}},
		"full of its own work and packets": {times{busy: 1, own: 0.2}, Room{Known: true, Busy: true}},
	} {
		var r recent
		for range roomSamples - 1 {
			r.add(c.sample)
		}
		early := r.room()
		r.add(c.sample)
		got := r.room()
		got.Withheld = math.Round(got.Withheld*100) / 100
		if early.Known || got != c.want {
			t.Errorf("%s: the room is %+v and then %+v, want %+v", name, early, got, c.want)
		}
	}
}

func TestAShortBurstDoesNotTakeTheRoom(t *testing.T) {
	var r recent
	for range 100 {
		r.add(times{busy: 4, idle: 4})
	}
	for range 3 {
		r.add(times{busy: 8, withheld: 5})
	}
	if room := r.room(); room.Busy || room.Withheld > 0.2 {
		t.Errorf("three samples left %+v", room)
	}
}
