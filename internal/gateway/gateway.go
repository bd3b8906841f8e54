// Package gateway stands between a cluster's nodes and its apiservers, and keeps a flood of Events from delaying the nodes' Leases.
//
// A request passes these packages in turn:
//
//	front      takes its connection, which poll and h2 then read
//	identity   finds out who calls
//	apicall    sorts it
//	room       bounds the memory that it holds
//	podstatus  puts it off, if it is for the status of a pod whose workload floods the apiservers
//	gate       holds it back while its like delay Leases
//	listgate   holds it back, if it is a list, while its like cost too much
//	direct     writes it to the store, if it is sure of it, with clearance, objects, encryption, auditlog and store
//	finder     narrows it, if it lists one object's Events
//	upstream   carries any other to an apiserver
//	served     takes a list or a watch back once an apiserver has accepted it, if many callers share its objects
//	linkqueue  holds its answer back, if it is an Event, a list or a served watch, while the gateway's network link is full
//
// Package balance decides when callers are sent to another gateway.
//
// The gateway gives a 429 only before a request is sent, or when the store has refused it, so its 429 means that nothing was applied.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/gateway/auditlog"
	"example.com/keyspace.git/internal/gateway/direct"
	"example.com/keyspace.git/internal/gateway/front"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/served"
	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	reloadEvery = time.Second
	pulseEvery  = 100 * time.Millisecond
	// At a shutdown, requests that are under way get this long, beside the time in which watches are ended.
	finishTimeout = 10 * time.Second
	// mostCopyBytes holds the latest half million Events.
	mostCopyBytes = 1 << 30
)

// Options configures a Gateway.
type Options struct {
	Files identity.Files
	TLS   front.TLSPolicy
	// APIServers are URLs. If there are none, the kubeconfig's server is used. LeaseAPIServers get the nodes' Leases while they are well.
	APIServers, LeaseAPIServers []string
	// Memory is the bytes that the process may use.
	Memory int64
	// ShutdownDelay is how long the gateway goes on serving after it has begun to fail its readiness checks.
	ShutdownDelay time.Duration
	// Direct is nil to forward everything.
	Direct *direct.Options
	// Audit gets the records of the requests that the gateway answers in an apiserver's place. It may be nil.
	Audit *auditlog.Log
	// Pulse is called ten times a second while the gateway makes progress. It is irreplaceable while it renews Leases with no apiserver, as a new one could not.
	Pulse func(irreplaceable bool)
	Log   *slog.Logger
}

// A Gateway stores nothing. Of other gateways it knows only how many connections they have, and whether they have room.
type Gateway struct {
	options     Options
	credentials atomic.Pointer[identity.Credentials]
	apiservers  *upstream.Set
	handler     *handler
	front       *front.Server
	stop        context.CancelFunc // what runs in the background
}

// Start serves until Shutdown. It listens only once it has asked the apiservers and the store what it needs, which can take seconds.
// Until then a caller is refused, and so goes to another gateway at once.
func Start(listen func() (net.Listener, error), o Options) (_ *Gateway, err error) {
	credentials, err := o.Files.Read()
	if err != nil {
		return nil, err
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, fmt.Errorf("read the limit on open files: %w", err)
	}
	if len(o.APIServers) == 0 {
		o.APIServers = []string{credentials.Own.Host}
	}
	ctx, stop := context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			stop()
		}
	}()
	g := &Gateway{options: o, stop: stop}
	g.credentials.Store(credentials)
	if g.apiservers, err = upstream.New(ctx, o.APIServers, o.LeaseAPIServers, credentials); err != nil {
		return nil, err
	}
	g.apiservers.Probe(ctx, o.Log)
	var writer *direct.Writer
	if o.Direct != nil {
		if writer, err = direct.Start(ctx, *o.Direct, g.apiservers, o.Audit, min(o.Memory/16, mostCopyBytes), o.Log); err != nil {
			return nil, err
		}
	}
	// Connections may fill a quarter of the memory, and requests the rest. Of the files, a twentieth is left for the connections that requests share.
	files := int64(min(limit.Cur, math.MaxInt32))
	g.handler = newHandler(g.apiservers, room.New(o.Memory/4*3, files/20), writer, o.Log)
	g.handler.served = served.Start(ctx, served.Options{APIServers: g.apiservers, Room: g.handler.room, Link: g.handler.link, Bytes: o.Memory / 16, Log: o.Log})
	listener, err := listen()
	if err != nil {
		return nil, err
	}
	g.front, err = front.Serve(ctx, listener, front.Options{
		Handler: g.handler, Take: g.handler.take, Credentials: g.credentials.Load, TLS: o.TLS, Log: o.Log,
		MostConnections: int(min(o.Memory/4/front.ConnectionBytes, files/10*9)),
	})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	if writer != nil {
		go g.handler.directEvents.FollowLag(ctx, func() time.Duration { return max(g.front.Loops.Lag(), writer.EventLag()) })
	}
	go g.handler.brake.FollowLag(ctx, g.front.Loops.Lag)
	go g.handler.tickPodTurns(ctx)
	go g.handler.followCacheLag(ctx)
	go g.handler.probeStalledStatuses(ctx)
	go g.balanceLoad(ctx)
	go g.reload(ctx)
	go g.beat(ctx)
	return g, nil
}

// beat calls Pulse for as long as requests can move: goroutines get to run, rounds end, and the gates' locks come free. It waits for no apiserver or shard.
func (g *Gateway) beat(ctx context.Context) {
	for alive := true; alive; alive = pause.For(ctx, pulseEvery) {
		g.front.Loops.AwaitRounds()
		g.apiservers.AwaitRounds()
		g.handler.events.Stats()
		g.handler.directEvents.Stats()
		g.handler.statuses.Stats()
		g.handler.arrivals.Stats()
		g.handler.others.Stats()
		g.options.Pulse(g.handler.direct.Renews() && (!g.apiservers.Ready() || g.handler.direct.Clearance.GoesByLastRules()) && !g.handler.isolated.Load())
	}
}

// reload takes up changes to the credentials' files, and logs each change and each new problem.
func (g *Gateway) reload(ctx context.Context) {
	for reported := ""; pause.For(ctx, reloadEvery); g.front.Recheck() {
		credentials, err := g.options.Files.Read()
		if err == nil && !credentials.Equal(g.credentials.Load()) {
			if err = g.apiservers.Use(credentials); err == nil {
				g.credentials.Store(credentials)
				g.options.Log.Info("credentials loaded")
			}
		}
		if err != nil && err.Error() != reported {
			g.options.Log.Error("the credentials' files are unusable, so the last good ones stay in use", "error", err)
		}
		reported = fmt.Sprint(err)
	}
}

// Shutdown fails the readiness checks, waits for load balancers to notice, and then sends callers elsewhere.
func (g *Gateway) Shutdown() {
	defer g.stop()
	g.handler.leaving.Store(true)
	g.options.Log.Info("shutting down", "after", g.options.ShutdownDelay)
	time.Sleep(g.options.ShutdownDelay)
	ctx, cancel := context.WithTimeout(context.Background(), g.handler.watches.planDrain()+finishTimeout)
	defer cancel()
	g.front.Shutdown(ctx)
}

// Readyz passes while the gateway takes new callers and has an apiserver that is ready for them or can renew their Leases itself.
func (g *Gateway) Readyz(w http.ResponseWriter, _ *http.Request) {
	if !g.handler.failUnready(w) {
		fmt.Fprintln(w, "ok")
	}
}
