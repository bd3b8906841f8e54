// Package traffic shows operators what a router is serving and shedding.
//
// A Meter counts one shard's requests, and logs a few of the slow ones. Once a second it cuts a Report, which names the heaviest
// tenants: `keyspace top` merges those of all routers. It is also a Prometheus collector, with a bounded number of series.
// A Meter is safe for concurrent use.
package traffic

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
)

// An Outcome is how a request ended.
type Outcome uint8

// The outcomes. Only after OK and Unknown can a write have been applied.
const (
	OK          Outcome = iota
	Refused             // shed for overload
	NoSpace             // the shard is near its byte budget
	Capped              // by an operator
	Denied              // by a rule
	Invalid             // the client's mistake, or a revision that is compacted
	Unavailable         // the shard has no leader
	Unknown             // timed out
	outcomes    = int(iota)
)

var outcomeNames = [outcomes]string{"ok", "refused", "no_space", "capped", "denied", "invalid", "unavailable", "unknown"}

func (o Outcome) String() string { return outcomeNames[o] }

func (o Outcome) shed() bool { return o == Refused || o == NoSpace || o == Capped }

// A Request is one that has been answered.
type Request struct {
	Verb    access.Verb
	Ticket  admission.Ticket
	Key     []byte
	Outcome Outcome
	Client  Client
	Took    time.Duration
	AtShard time.Duration // of that, since it last left the router
}

// Tenant returns the name of the request's tenant.
func (r *Request) Tenant() string { return string(tenantOf(r.Key)) }

// A Client is who sent a request. It is asked only if that is logged or traced.
type Client interface {
	Name() string
	Address() string
}

// QueueStats describes the queue in front of a shard.
type QueueStats = [admission.Levels]admission.LevelStats

// A Meter counts the requests of one shard in one router.
type Meter struct {
	shard   string
	queue   func() QueueStats
	metrics descriptions

	levels  [admission.Levels]levelCounts
	tenants tenantSampler

	mu   sync.Mutex
	cut  totals // when last was cut
	last Report
}

type levelCounts struct {
	requests [access.Verbs][outcomes]atomic.Uint64
	latency  [kinds]liveHistogram
	slow     slowRequests
}

// Latency is kept apart for writes, so that long lists do not hide it.
const (
	read = iota
	write
	kinds
)

var kindNames = [kinds]string{"read", "write"}

// NewMeter returns a meter for the named shard, whose queue it reads with the given function.
func NewMeter(shard string, queue func() QueueStats) *Meter {
	return &Meter{shard: shard, queue: queue, metrics: describe(shard), cut: totals{at: time.Now()}, last: Report{Shard: shard}}
}

// Record counts a request. It does not keep the key.
func (m *Meter) Record(r Request) {
	level := &m.levels[r.Ticket.Level]
	level.requests[r.Verb][r.Outcome].Add(1)
	if r.Outcome == OK {
		kind := read
		if r.Verb >= access.Put {
			kind = write
		}
		level.latency[kind].add(r.Took)
	}
	if r.Took >= slowAfter {
		level.slow.note(&r)
	}
	m.tenants.sample(&r, 1)
}

// RecordShed is Record for so many like requests that were shed at once.
func (m *Meter) RecordShed(r Request, requests int) {
	m.levels[r.Ticket.Level].requests[r.Verb][r.Outcome].Add(uint64(requests))
	m.tenants.sample(&r, uint64(requests))
}
