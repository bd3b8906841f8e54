package gateway

import (
	"log"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/gateway/direct"
	"example.com/keyspace.git/internal/gateway/gate"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/linkqueue"
	"example.com/keyspace.git/internal/gateway/listgate"
	"example.com/keyspace.git/internal/gateway/podstatus"
	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/served"
	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/gateway/usage"
)

const (
	// Only an Event keeps its seat for longer than this, so a resource whose shard is down does not hold up the others at its gate.
	longestSeat = 250 * time.Millisecond
	// The last gate only delays. A request that its queue drops joins again after rejoinAfter, and goes with no seat before longestDelay is over.
	rejoinAfter, longestDelay = 500 * time.Millisecond, 20 * time.Second
)

var (
	eventPolicy = gate.Policy{Level: admission.Bulk, Backlog: 1024, LeastSeats: 8, MostOverdue: 128, Allowance: 6 * time.Millisecond, LeaseAllowance: 4 * time.Millisecond}
	// Statuses may delay Leases more than Events may, so Events give way first.
	statusPolicy  = gate.Policy{Level: admission.Normal, LeastSeats: 8, Allowance: 50 * time.Millisecond, AllowedPart: 0.5, LeaseAllowance: 20 * time.Millisecond, Patience: 5 * time.Second}
	arrivalPolicy = gate.Policy{LeastSeats: 8, Allowance: 50 * time.Millisecond, LeaseAllowance: 8 * time.Millisecond, Patience: 20 * time.Second}
	// The remaining requests differ too much for their own times to tell anything, so only the Leases' delay takes seats away.
	otherPolicy = gate.Policy{Level: admission.Normal, LeastSeats: 16, OnlyFloods: true, LeaseAllowance: 10 * time.Millisecond, Patience: 5 * time.Second}
	// Events that are written directly have a gate of their own, which keeps them from taking the gateway's cores from Leases.
	// No apiserver works on them, so only the gateway's own lag takes seats away.
	directPolicy = gate.Policy{Level: admission.Bulk, LeastSeats: gate.MostSeats}
)

// A handler has what all requests share.
type handler struct {
	callers                  *identity.Callers
	introductions            singleflight.Group
	room                     *room.Room
	direct                   *direct.Writer // nil without --direct
	directEvents             *gate.Gate
	events, statuses, others *gate.Gate
	arrivals                 *gate.Ranked
	nodes                    nodeWindows
	lists                    *listgate.Gate
	podTurns                 *podstatus.Turns
	brake                    gate.Brake
	watches                  *watches
	served                   *served.Server
	link                     *linkqueue.Link
	apiservers               *upstream.Set
	usage                    *usage.Ledger
	caps                     usage.Caps
	log                      *slog.Logger
	proxyLog                 *log.Logger
	metrics                  *metrics
	leaving                  atomic.Bool
	crowded                  atomic.Bool // it is nearly full, and other gateways have room
	declines                 atomic.Bool // it has been overworked, and has all of its lowered share
	isolated                 atomic.Bool // it has no apiserver, and other gateways have
	renewed                  atomic.Bool // an apiserver has renewed a Lease since the balancer last looked
}

func newHandler(apiservers *upstream.Set, room *room.Room, writer *direct.Writer, log *slog.Logger) *handler {
	return &handler{
		apiservers: apiservers, callers: identity.NewCallers(apiservers.GroupsOf), room: room, direct: writer, directEvents: gate.New(directPolicy),
		events: gate.New(eventPolicy), statuses: gate.New(statusPolicy), arrivals: gate.NewRanked(arrivalPolicy), others: gate.New(otherPolicy),
		usage: usage.NewLedger(), link: linkqueue.New(), log: log,
		nodes: newNodeWindows(len(apiservers.Servers())), lists: listgate.New(), podTurns: podstatus.NewTurns(time.Now()), watches: new(watches), metrics: newMetrics(), proxyLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
}

// failUnready answers a readiness check, if it fails.
func (h *handler) failUnready(w http.ResponseWriter) (failed bool) {
	switch {
	case h.leaving.Load():
		http.Error(w, "the gateway is shutting down", http.StatusServiceUnavailable)
	case !h.apiservers.Ready() && (!h.direct.Renews() || h.isolated.Load()):
		http.Error(w, "no apiserver is ready for the gateway, whose log says why", http.StatusServiceUnavailable)
	case h.crowded.Load():
		// At 404, HAProxy's disable-on-404 sends no new callers, and leaves the present ones connected.
		http.Error(w, "the gateway is nearly full, and others have room", http.StatusNotFound)
	case h.declines.Load():
		http.Error(w, "the gateway's link or cores have been full, and others have room", http.StatusNotFound)
	default:
		return false
	}
	return true
}
