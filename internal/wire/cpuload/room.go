package cpuload

// A Room says whether the process would be better off on another machine. Its own load would follow it there, and does not count against this one.
type Room int

// The rooms.
const (
	Middling Room = iota // also until it has been measured for a while
	Ample                // the machine could take more work
	Taken                // by other processes, or by the host of a virtual machine
)

// RoomNow is cheap, and never blocks.
func RoomNow() Room { return process.now().room }

const (
	// Moving work costs something, so the room is judged by about this many samples.
	roomSamples = 15

	ampleShare, fullShare = 0.6, 0.9 // of the cores' time that is busy
	// A process sees little of what its packets cost. So others have taken a full machine only if it has less than this part of the busy time.
	ownPart = 1.0 / 8
	// These are parts of the busy time. Of very little work a host withholds a large part by chance, so that counts as at least leastBusyShare.
	harmlessWithheld, slowWithheld, leastBusyShare = 0.1, 0.3, 0.3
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
	withheld := r.withheld / max(r.busy, leastBusyShare*(r.busy+r.idle))
	switch {
	case r.samples < roomSamples:
		return Middling
	case withheld >= slowWithheld, r.busyShare() >= fullShare && r.own < ownPart*r.busy:
		return Taken
	case withheld < harmlessWithheld && r.busyShare() < ampleShare:
		return Ample
	}
	return Middling
}
