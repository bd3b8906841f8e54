package shardapi

import (
	"time"

	"example.com/keyspace.git/internal/wire/codec"
)

// A Demand goes with a router's writes, and tells the leader how they are faring.
type Demand struct {
	Flows     int           // that have writes waiting in the router
	RoundTrip time.Duration // the mean of the writes answered since the last Demand, or 0
	Swamped   bool          // it refuses most of what it is asked. Protocol 8 does not say
}

// Append appends the demand's encoding to b.
func (d Demand) Append(b []byte) []byte {
	return codec.AppendBool(codec.AppendUint(codec.AppendUint(b, uint64(d.Flows)), uint64(d.RoundTrip.Microseconds())), d.Swamped)
}

// ParseDemand decodes what Demand.Append wrote.
func ParseDemand(b []byte) (Demand, error) {
	r := codec.NewReader(b)
	d := Demand{Flows: int(uint32(r.Uint())), RoundTrip: time.Duration(uint32(r.Uint())) * time.Microsecond}
	d.Swamped = r.Len() > 0 && r.Bool()
	return d, r.Err()
}

// A Grant goes with a leader's answers, and tells a router what it may send.
type Grant struct {
	Credit  int           // the cost that it may have outstanding
	Rate    int           // the cost that it may send in a second, or 0 for any
	Pace    time.Duration // how far apart its messages should be, while it has writes under way
	Slowest Stage
}

// Append appends the grant's encoding to b.
func (g Grant) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(b, uint64(g.Credit)), uint64(g.Rate))
	return append(codec.AppendInt(b, int64(g.Pace)), byte(g.Slowest))
}

// ParseGrant decodes what Grant.Append wrote.
func ParseGrant(b []byte) (Grant, error) {
	r := codec.NewReader(b)
	g := Grant{Credit: int(r.Uint()), Rate: int(r.Uint()), Pace: time.Duration(r.Int()), Slowest: Stage(r.Byte() % byte(len(stageNames)))}
	return g, r.Err()
}

// A Stage is a part of a write's way. The one where writes spend longest is what limits a busy shard.
type Stage uint8

// The stages.
const (
	NoStage      Stage = iota
	ToLeader           // between router and leader, both ways
	Disk               // syncing the log
	ToFollowers        // the rest of a commit
	Applying           // from the commit to the answer
	SlowFollower       // the leader has limited the rate for one
)

var stageNames = [...]string{"", "routers' links or cores", "disk", "replicas' links", "leader's cores", "a slow follower"}

func (s Stage) String() string { return stageNames[s] }
