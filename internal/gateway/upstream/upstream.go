// Package upstream carries requests to the apiservers. It keeps each kind on connections of its own, and chooses among the apiservers that are well.
//
// A request that may have had an effect is never sent again. One goes to a second apiserver only if it was not sent to the first, or if that
// has refused it before acting, and may be ill informed. On one apiserver,
// an HTTP/2 request is repeated only when the server has said that it did not begin it or could not parse it, and an HTTP/1.1 request only
// on a connection that was used before, which no caller's is.
package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/poll"
	"example.com/keyspace.git/internal/gateway/resume"
)

// ErrUnsent marks the failure of a request that no apiserver has begun.
var ErrUnsent = errors.New("no apiserver could take the request")

// A Set is the apiservers behind a gateway. It is safe for concurrent use.
type Set struct {
	servers    []*Server
	loops      loops
	resuming   resume.Queue
	podSources podSources
	podChurn   churn

	comparisons comparisons
}

// loops read the answers to Relays. Each kind has its own, so that no burst of others delays that of a Lease.
type loops map[apicall.Kind]*poll.Loops

// New returns the apiservers at the given URLs, for use until ctx ends. Those forLeases get Leases, and nothing else unless they are also general.
func New(ctx context.Context, general, forLeases []string, credentials *identity.Credentials) (*Set, error) {
	s := &Set{loops: loops{}}
	s.resuming.Seats = s.seatsForResuming
	for kind := range apicall.Kind(apicall.Kinds) {
		if Relays(kind) {
			loops, err := poll.Start(ctx, 1+runtime.GOMAXPROCS(0)/ways[kind].coresPerLoop)
			if err != nil {
				return nil, err
			}
			s.loops[kind] = loops
		}
	}
	for i, address := range slices.Concat(general, forLeases) {
		u, err := url.Parse(address)
		if err != nil || u.Hostname() == "" || address != "https://"+u.Host && address != "https://"+u.Host+"/" {
			return nil, fmt.Errorf("the apiserver %q must be given as https://HOST:PORT", address)
		}
		at := slices.IndexFunc(s.servers, func(o *Server) bool { return o.Host == u.Host })
		if at < 0 {
			at, s.servers = len(s.servers), append(s.servers, &Server{Host: u.Host, address: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "443")), name: u.Hostname(), loops: s.loops})
		}
		if i < len(general) {
			s.servers[at].General = true
		} else {
			s.servers[at].forLeases = true
		}
	}
	return s, s.Use(credentials)
}

// AwaitRounds is poll's.
func (s *Set) AwaitRounds() {
	for _, loops := range s.loops {
		loops.AwaitRounds()
	}
}

// Servers lists the apiservers.
func (s *Set) Servers() []*Server { return s.servers }

// Use gives later requests new connections, with these credentials.
func (s *Set) Use(credentials *identity.Credentials) error {
	for _, server := range s.servers {
		next, err := newTransports(credentials, server)
		if err != nil {
			return err
		}
		server.transports.Swap(next).retire()
	}
	return nil
}

// Probe keeps track of the apiservers' health until ctx ends. It returns once it has asked each for the first time.
func (s *Set) Probe(ctx context.Context, log *slog.Logger) {
	var all sync.WaitGroup
	for _, server := range s.servers {
		all.Go(func() {
			p := &prober{server: server, log: log.With("apiserver", server.Host)}
			server.start.begin() // for all that the gateway knows
			p.report(p.probe(ctx))
			go p.run(ctx)
		})
	}
	all.Wait()
	go s.keepRecalling(ctx)
	go s.keepWatchesEven(ctx)
	go s.keepFindingLate(ctx)
}

// Ready reports whether there is an apiserver that is ready for every request.
func (s *Set) Ready() bool { return s.CountReady() > 0 }

// CountReady returns how many apiservers are ready for every request.
func (s *Set) CountReady() (ready int) {
	for _, server := range s.servers {
		if server.General && server.Ready() {
			ready++
		}
	}
	return ready
}

// At returns the healthiest apiservers in turn, in an order that all gateways share, or nil if none is ready.
func (s *Set) At(place int) *Server {
	fit := slices.DeleteFunc(slices.Clone(s.servers), func(o *Server) bool { return !s.amongHealthiest(o) })
	if len(fit) == 0 {
		return nil
	}
	slices.SortFunc(fit, func(a, b *Server) int { return cmp.Compare(a.Host, b.Host) })
	return fit[place%len(fit)]
}

// amongHealthiest reports whether an apiserver is ready for every request, and no other passes more of its checks.
func (s *Set) amongHealthiest(server *Server) bool {
	passedOver := slices.ContainsFunc(s.servers, func(o *Server) bool { return o.General && o.Ready() && HealthiestFirst(o, server) < 0 })
	return server.General && server.Ready() && !passedOver
}

// Send sends a request, whose URL and headers it changes, and returns who has answered. It tries the preferred apiserver first, unless that is nil.
func (s *Set) Send(r *http.Request, kind apicall.Kind, caller identity.Caller, preferred *Server) (response *http.Response, from *Server, err error) {
	q := inquiry{method: r.Method, uri: pathOf(r), kind: kind, caller: caller}
	for {
		response, from, err = s.sendToAny(r, kind, caller, preferred)
		if err != nil {
			return nil, from, err
		}
		other := s.secondOpinion(&q, from, response.StatusCode)
		if other == nil || r.Body != nil && r.GetBody == nil {
			return response, from, nil
		}
		_ = response.Body.Close() // of which nothing is needed
		informed := make(chan *Server, 1)
		s.comparisons.askBetterInformed(from, other, func(server *Server) { informed <- server })
		r, preferred = rewound(r), <-informed
	}
}

// rewound returns a request that can be sent again. Any body must have a GetBody.
func rewound(r *http.Request) *http.Request {
	r = r.Clone(r.Context())
	if r.Body != nil {
		r.Body, _ = r.GetBody() // which is in memory
	}
	return r
}

func (s *Set) sendToAny(r *http.Request, kind apicall.Kind, caller identity.Caller, preferred *Server) (response *http.Response, from *Server, err error) {
	var tried []*Server
	for err = ErrUnsent; errors.Is(err, ErrUnsent); tried = append(tried, from) {
		from = preferred
		if from == nil || len(tried) > 0 {
			from = s.choose(kind, caller, tried)
		}
		if from == nil {
			break
		}
		if len(tried) > 0 {
			if r.Body != nil && r.GetBody == nil {
				break
			}
			r = rewound(r)
		}
		response, err = from.send(r, kind, caller)
	}
	return response, from, err
}

// An apiserver that has answered no Lease for this long gets none while another does.
const leaseSilence = 10 * time.Millisecond

// choose returns, of the fittest apiservers, the one that owes the fewest answers. One that freezes
// soon owes the most, so it is left even before a probe has failed.
func (s *Set) choose(kind apicall.Kind, caller identity.Caller, tried []*Server) (best *Server) {
	var bestFitness, bestOwed int32
	first := rand.N(len(s.servers))
	for i := range s.servers {
		o := s.servers[(first+i)%len(s.servers)]
		if !o.takes(kind) || caller.User != nil && o.believes.Load() == nil || slices.Contains(tried, o) {
			continue
		}
		fitness, owed := o.fitness(kind), o.burden(kind)
		if best == nil || fitness > bestFitness || fitness == bestFitness && owed < bestOwed {
			best, bestFitness, bestOwed = o, fitness, owed
		}
	}
	return best
}

func (s *Server) takes(kind apicall.Kind) bool { return s.General || kind == apicall.Lease }

// burden is the number of answers that the apiserver owes. Open watches count a little, so that they even out.
func (s *Server) burden(kind apicall.Kind) int32 {
	const watchesPerAnswer = 64
	if kind == apicall.Watch {
		return s.owed[kind].Owed()*watchesPerAnswer + s.watches.open.Load()
	}
	return s.owed[kind].Owed()
}

func (s *Server) fitness(kind apicall.Kind) int32 {
	fitness := 4 * s.health.Load()
	if kind == apicall.Lease && s.forLeases {
		fitness += 2
	}
	if kind == apicall.Lease && !s.owed[kind].SilentFor(leaseSilence) {
		fitness++
	}
	return fitness
}
