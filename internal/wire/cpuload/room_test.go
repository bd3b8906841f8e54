package cpuload

import "testing"

func TestOnlyOthersLoadTakesAMachinesRoom(t *testing.T) {
	for name, c := range map[string]struct {
		sample times
		want   Room
	}{
		"half idle": {times{busy: 4, idle: 4, own: 1}, Ample},
		"nearly idle, of which little is withheld": {times{busy: 0.2, idle: 7.8, withheld: 0.1}, Ample},
		"fairly busy":                      {times{busy: 6, idle: 2, own: 0.1}, Middling},
		"full of other work":               {times{busy: 7.8, idle: 0.2, own: 0.5}, Taken},
		"full of its own work and packets": {times{busy: 1, own: 0.2}, Middling},
		"half idle, on a busy host":        {times{busy: 4, idle: 4, withheld: 2, own: 1}, Taken},
	} {
		var r recent
		for range roomSamples - 1 {
			r.add(c.sample)
		}
		early := r.room()
		r.add(c.sample)
		if early != Middling || r.room() != c.want {
			t.Errorf("%s: the room is %v and then %v, want %v", name, early, r.room(), c.want)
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
	if r.room() == Taken {
		t.Error("three samples took it")
	}
}
