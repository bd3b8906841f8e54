package topology

import "time"

// A ClassPolicy is what a class means.
type ClassPolicy struct {
	// WriteDelay is how long a leader lets writes take under overload. What would take longer waits in the routers.
	WriteDelay time.Duration
	// WaitsForFollower holds a leader to the speed of a slow follower that a failover would need.
	// Other shards' writes matter more than a quick failover, so one bad disk must not slow them.
	WaitsForFollower bool
	// RationsWork keeps costly requests to a small part of the time, where other shards give them all that is idle.
	RationsWork bool
	// GivesWay paces its logs, feeds and replies on a busy network.
	GivesWay bool
	// HastyElections gives up on a silent leader sooner. Renewals must not wait, and a flood piles up fast.
	HastyElections bool
	// FedByLeader takes watches' changes from the leader, which has them first, however busy its link is.
	FedByLeader bool
	// FeedGathering is the least time between a feed's pages while writes overlap. Each page wakes every connection
	// that has a watcher of it, which costs more than its bytes. Leases cannot spare the time, and a flood's pages are large already.
	FeedGathering time.Duration
	// A leader lets writes gather for up to GatherFor after its last entry, unless it has GatherWrites.
	// A commit costs much the same however few it has, so this trades delay for CPU.
	GatherFor    time.Duration
	GatherWrites int
	// Where a commit takes long, a batch does not wait for one, but goes BatchEvery after the last. With 0 it waits.
	BatchEvery time.Duration
}

var classPolicies = map[Class]*ClassPolicy{
	Critical: {
		RationsWork: true, FedByLeader: true, WriteDelay: 3 * time.Millisecond, HastyElections: true,
		GatherFor: 1250 * time.Microsecond, GatherWrites: 16, BatchEvery: 2 * time.Millisecond,
	},
	Normal: {
		FeedGathering: 4 * time.Millisecond, WriteDelay: 15 * time.Millisecond, GivesWay: true,
		GatherFor: 2 * time.Millisecond, GatherWrites: 16,
	},
	Bulk: {
		WriteDelay: 22 * time.Millisecond, WaitsForFollower: true, HastyElections: true, GivesWay: true,
		GatherFor: 4 * time.Millisecond, GatherWrites: 1024,
	},
}

// Policy returns what the class means. It must not be changed.
func (c Class) Policy() *ClassPolicy { return classPolicies[c] }
