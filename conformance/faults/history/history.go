// Package history holds what clients sent to one shard and what they got back,
// and checks that record against the promises in docs/guarantees.md.
//
// Every write stores an ID that no other has, so each change that a watch
// reports names the request that made it. The first whole watch is taken as the
// shard's log, and everything else must agree with it. All times are on the
// recording process's monotonic clock.
package history

import "time"

// A Kind is a kind of request.
type Kind string

// The kinds of request.
const (
	Get    Kind = "get"
	List   Kind = "list" // Key is a prefix
	Put    Kind = "put"
	Swap   Kind = "swap"   // a put if the key's revision is Expect, or else a get
	Delete Kind = "delete" // one transaction that also puts its ID under another key
	Clear  Kind = "clear"  // a range delete of the prefix Key, which no other request clears
)

// An Outcome is what a client can tell from a reply.
type Outcome string

// The outcomes.
const (
	Answered Outcome = "answered"
	Refused  Outcome = "refused"   // the store said that it did nothing
	TimedOut Outcome = "timed out" // by the client's deadline or the store's
	Lost     Outcome = "lost"      // any other error, such as a broken connection
)

// A Version is a key's value, or with ID and Revision 0, its absence.
type Version struct {
	Key      string
	ID       int64 // of the write that stored it; -1 if the bytes are damaged
	Revision int64
}

// A Call is the times and the outcome of one request.
type Call struct {
	Sent, Returned time.Duration
	Outcome        Outcome
	Error          string `json:",omitempty"`
}

// An Op is one request on keys, and its reply.
type Op struct {
	Call
	Kind   Kind
	Key    string
	ID     int64 `json:",omitempty"` // of a write
	Expect int64 `json:",omitempty"`
	Stale  bool  `json:",omitempty"` // a serializable read
	Hasty  bool  `json:",omitempty"` // its deadline was meant to be too short for a failover

	Revision int64     // in the reply's header
	Wrote    bool      `json:",omitempty"`
	Saw      []Version `json:",omitempty"` // what was read, or replaced
}

// IsWrite reports whether the request could change a key.
func (o Op) IsWrite() bool { return o.Kind != Get && o.Kind != List }

// InDoubt reports whether the reply leaves open whether the request ran.
func (c Call) InDoubt() bool { return c.Outcome == TimedOut || c.Outcome == Lost }

// An Event is a change, or with no Key, a promise that all changes up to Revision have been delivered.
type Event struct {
	Version          // ID is 0 for a deletion
	Previous Version // what it replaced, or the zero value
	Response int     // counts the watch's responses
	Received time.Duration
}

// A Watch is all that one watch delivered.
type Watch struct {
	Key       string // if set, it covers only this key, or with a final slash this prefix, and asks for no previous values
	From      int64
	Opened    time.Duration
	Created   time.Duration // set if it named no revision, so that the store chose From
	Asked     time.Duration // for its progress, which it gets at no other time
	Whole     bool          // it stayed open from before the first write until after the last
	Events    []Event
	Compacted int64  // the revision in the compaction error that ended it
	Error     string // any other error that did
}

// A Lease is a TTL lease with one key.
type Lease struct {
	Key      string
	TTL      time.Duration
	Renewals []Call        // the grant, then each keep-alive
	Revoke   Call          // if it was revoked
	NotFound time.Duration // when the store said that it does not exist, if it did
}

// A Compaction is an acknowledged Compact.
type Compaction struct {
	Revision int64
	Returned time.Duration
}

// A History is the record of one run on one shard, under a prefix that began empty.
type History struct {
	Ops         []Op
	Watches     []Watch
	Leases      []Lease
	Compactions []Compaction
	// End is the revision of a write that was made after all other requests had returned.
	End int64
}
