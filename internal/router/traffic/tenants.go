package traffic

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"example.com/keyspace.git/internal/wire/etcdwire"
)

const (
	exactRequests = 1024 // in each report; of later ones, an ever smaller part is sampled
	maxNameBytes  = 160
	maxTenants    = 32 // in a report
)

// A Tenant is the traffic to the keys of one resource in one namespace. All are per second.
type Tenant struct {
	Name     string  `json:"name"` // the keys' prefix; from clients, so quote it for display
	Requests float64 `json:"requests"`
	Shed     float64 `json:"shed"`
	Cost     float64 `json:"cost"` // offered, in bytes
	Took     float64 `json:"took"` // the seconds from arrival to answer, of those that were not shed

	Workloads workloads `json:"workloads,omitempty"` // the busiest; from clients too
}

func tenantOf(key []byte) []byte { return displayName(etcdwire.Tenant(key)) }

func displayName(name []byte) []byte {
	if name = name[:min(len(name), maxNameBytes)]; !utf8.Valid(name) {
		return bytes.ToValidUTF8(name, []byte("?"))
	}
	return name
}

// heaviest returns the first n of tenants, by cost.
func heaviest(tenants map[string]*Tenant, n int) []*Tenant {
	all := slices.SortedFunc(maps.Values(tenants), func(a, b *Tenant) int {
		return cmp.Or(cmp.Compare(b.Cost, a.Cost), cmp.Compare(a.Name, b.Name))
	})
	return all[:min(n, len(all))]
}

// A tenantSampler estimates each tenant's traffic. Its work and memory grow with the logarithm of the request rate.
type tenantSampler struct {
	requests atomic.Uint64

	mu     sync.Mutex
	counts map[string]*Tenant
}

func (s *tenantSampler) sample(r *Request, requests uint64) {
	weight := 1 + s.requests.Add(1)/exactRequests
	if rand.Uint64N(weight) != 0 {
		return
	}
	var room [maxNameBytes + 1]byte
	name, workload := tenantOf(r.Key), appendWorkload(room[:0], r.Key[len(etcdwire.Tenant(r.Key)):])
	weight *= requests
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.counts[string(name)]
	if t == nil {
		if s.counts == nil {
			s.counts = map[string]*Tenant{}
		}
		t = &Tenant{Name: string(name), Workloads: workloads{}}
		s.counts[string(name)] = t
	}
	t.Requests += float64(weight)
	t.Workloads.add(workload, float64(weight))
	t.Cost += float64(weight) * float64(r.Ticket.Cost)
	if r.Outcome.shed() {
		t.Shed += float64(weight)
	} else {
		t.Took += float64(weight) * r.Took.Seconds()
	}
}

// cut returns the heaviest tenants of the last so many seconds, and starts again.
func (s *tenantSampler) cut(seconds float64) []*Tenant {
	s.mu.Lock()
	counts := s.counts
	s.counts = nil
	s.requests.Store(0)
	s.mu.Unlock()
	tenants := heaviest(counts, maxTenants)
	for _, t := range tenants {
		t.Requests, t.Shed, t.Cost, t.Took = t.Requests/seconds, t.Shed/seconds, t.Cost/seconds, t.Took/seconds
		t.Workloads = t.Workloads.perSecond(seconds)
	}
	return tenants
}
