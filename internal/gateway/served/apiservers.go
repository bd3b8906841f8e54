package served

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/gateway/upstream"
)

// A feed avoids an apiserver for this long after that has failed a proof.
const avoidFor = 2 * time.Minute

// An apiserver is an upstream.Server, as far as a feed uses one.
type apiserver interface {
	Get(ctx context.Context, path, accept, acceptEncoding string) (*http.Response, error)
	Ask(ctx context.Context, method, path, contentType string, body []byte, answer any) error
	Ready() bool
}

// healthiest returns the apiservers that are as well as any.
func healthiest(set *upstream.Set) (servers []apiserver) {
	general := slices.DeleteFunc(slices.Clone(set.Servers()), func(s *upstream.Server) bool { return !s.General })
	best := slices.MinFunc(general, upstream.HealthiestFirst).Health()
	well := slices.DeleteFunc(slices.Clone(general), func(s *upstream.Server) bool { return s.Health() < best })
	if len(well) == 0 { // their health has changed meanwhile
		well = general
	}
	for _, server := range well {
		servers = append(servers, server)
	}
	return servers
}

func without(servers []apiserver, others ...apiserver) []apiserver {
	return slices.DeleteFunc(slices.Clone(servers), func(s apiserver) bool { return slices.Contains(others, s) })
}

// failedProofs has when each apiserver last failed one. It is safe for concurrent use.
type failedProofs struct {
	mu sync.Mutex
	at map[apiserver]time.Time
}

func (p *failedProofs) note(server apiserver) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.at == nil {
		p.at = map[apiserver]time.Time{}
	}
	p.at[server] = time.Now()
}

// best returns the apiservers that have not failed lately, or else the one that did so longest ago.
func (p *failedProofs) best(servers []apiserver) []apiserver {
	p.mu.Lock()
	defer p.mu.Unlock()
	sound := slices.DeleteFunc(slices.Clone(servers), func(s apiserver) bool { return time.Since(p.at[s]) < avoidFor })
	if len(sound) > 0 {
		return sound
	}
	return []apiserver{slices.MinFunc(servers, func(a, b apiserver) int { return p.at[a].Compare(p.at[b]) })}
}

// choose returns one of the best.
func (p *failedProofs) choose(servers []apiserver) apiserver {
	best := p.best(servers)
	return best[rand.N(len(best))]
}
