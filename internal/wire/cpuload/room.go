package cpuload

// A Room says whether the process would be better off on another machine. Its own load would follow it there, and does not count against this one.
type Room struct {
	Known    bool    // it has been measured for a while
	Withheld float64 // the part of the time that the machine wanted, and that its host did not give it
	Busy     bool    // the machine should not be given more work
	Taken    bool    // other processes fill it
}

// RoomNow is cheap, and never blocks.
func RoomNow() Room { return process.now().room }

const (
	// Moving work costs something, so the room is judged by about this many samples.
	roomSamples = 15

	crowdedShare, fullShare = 0.75, 0.9 // of the cores' time that is busy
	// A process sees little of what its packets cost. So others have taken a full machine only if it has less than this part of the busy time.
	ownPart = 1.0 / 8
	// Of very little work a host withholds a large part by chance, so a machine counts as wanting at least this share of its cores' time.
	leastWantedShare = 0.3
)

// recent sums the latest samples, the older ones fading.
type recent struct {
	times
	samples int
}

func (r *recent) add(t times) {
	const kept = 1 - 1.0/roomSamples
	r.times = times{busy: r.busy*kept + t.busy, idle: r.idle*kept + t.idle, withheld: r.withheld*kept + t.withheld, own: r.own*kept + t.own}
	r.samples++
}

func (r *recent) room() Room {
	if r.samples < roomSamples || r.busy+r.idle <= 0 {
		return Room{}
	}
	return Room{
		Known:    true,
		Withheld: r.withheld / max(r.busy, leastWantedShare*(r.busy+r.idle)),
		Busy:     r.busyShare() >= crowdedShare,
		Taken:    r.busyShare() >= fullShare && r.own < ownPart*r.busy,
	}
}
