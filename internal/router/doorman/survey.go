package doorman

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/trust"
)

const (
	// Path is where a router's admin port lists, in JSON, the Raft groups whose leaders it reaches.
	// A list of the others would not do, since two routers may know different groups.
	Path = "/reached"

	// surveyTime is how long a survey waits for answers, and how often one is made.
	surveyTime = 300 * time.Millisecond
	// Machines are dialed only if a router has not answered in lateAfter.
	lateAfter = 50 * time.Millisecond
	// mostAsked routers of each port are asked on this machine, and as many on others.
	mostAsked = 3
)

// A surveyor asks other routers what they reach.
type surveyor struct {
	self   *topology.Router
	scheme string
	http   *http.Client
}

// A survey is what one round of questions found. Its reports name the groups of all ports.
type survey struct {
	routers  []*topology.Router
	reports  []report
	stranded bool
}

func newSurveyor(self *topology.Router, store *trust.Store) *surveyor {
	s := &surveyor{self: self, scheme: "http://", http: &http.Client{Transport: &http.Transport{ // and no proxy
		DialContext: (&net.Dialer{Timeout: time.Second}).DialContext, TLSClientConfig: store.ClientTLS(), TLSHandshakeTimeout: 3 * time.Second,
		IdleConnTimeout: time.Minute,
	}}}
	if store != nil {
		s.scheme = "https://"
	}
	return s
}

func (s *surveyor) close() { s.http.CloseIdleConnections() }

func (s *surveyor) survey(ctx context.Context, c *topology.Cluster) survey {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	routers := alternatives(c, s.self)
	found := survey{routers: routers, reports: make([]report, len(routers))}
	var asking sync.WaitGroup
	for i, r := range routers {
		asking.Go(func() { found.reports[i] = s.ask(ctx, r) })
	}
	stranded := make(chan bool, 1)
	dialing := time.AfterFunc(lateAfter, func() { stranded <- s.mostAreSilent(ctx, c.Default()) })
	asking.Wait()
	if unstarted := dialing.Stop(); slices.ContainsFunc(found.reports, func(r report) bool { return r.silent }) {
		if unstarted { // there was no route to it
			dialing.Reset(0)
		}
		found.stranded = <-stranded
	}
	return found
}

// alternatives returns a few of the routers that have each of self's ports. Each router turns to those after it, so that none is asked by all.
func alternatives(c *topology.Cluster, self *topology.Router) (chosen []*topology.Router) {
	at := max(slices.IndexFunc(c.Routers, func(r *topology.Router) bool { return r.ID == self.ID }), 0)
	ring := slices.Concat(c.Routers[at:], c.Routers[:at])
	for _, p := range self.Ports {
		asked := map[bool]int{}
		for _, r := range ring {
			if near := r.Machine.Name == self.Machine.Name; r.ID != self.ID && asked[near] < mostAsked && hasPort(r, p) {
				if asked[near]++; !slices.Contains(chosen, r) {
					chosen = append(chosen, r)
				}
			}
		}
	}
	return chosen
}

// hasPort goes by names, since like may come from an earlier file.
func hasPort(r *topology.Router, like topology.Port) bool {
	return slices.ContainsFunc(r.Ports, func(p topology.Port) bool {
		return p.Shard == like.Shard || p.Shard != nil && like.Shard != nil && p.Shard.Name == like.Shard.Name
	})
}

func (s *surveyor) ask(ctx context.Context, r *topology.Router) report {
	found := report{router: r.ID, near: r.Machine.Name == s.self.Machine.Name}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.scheme+r.AdminAddress+Path, nil)
	if err != nil {
		return found
	}
	response, err := s.http.Do(request)
	if err != nil {
		found.silent = isSilence(err)
		return found
	}
	defer response.Body.Close()
	found.answered = response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(&found.reached) == nil
	return found
}

// mostAreSilent dials the machines of a shard's replicas.
func (s *surveyor) mostAreSilent(ctx context.Context, shard *topology.Shard) bool {
	var silent atomic.Int64
	var dialing sync.WaitGroup
	for _, r := range shard.Replicas {
		if r.Machine.Name == s.self.Machine.Name {
			continue
		}
		dialing.Go(func() {
			if conn, err := new(net.Dialer).DialContext(ctx, "tcp", r.Address); err == nil {
				_ = conn.Close() // nothing was sent
			} else if isSilence(err) {
				silent.Add(1)
			}
		})
	}
	dialing.Wait()
	return int(silent.Load()) > len(shard.Replicas)/2
}

// isSilence reports whether an error leaves it open that the other machine is out of reach.
func isSilence(err error) bool {
	return !errors.Is(err, syscall.ECONNREFUSED) && !errors.Is(err, syscall.ECONNRESET)
}

// view narrows a survey, and the groups that this router does not reach, to one port.
func (s survey) view(p *port, unreached []string) view {
	unreached = slices.DeleteFunc(slices.Clone(unreached), func(group string) bool { return !slices.Contains(p.groups, group) })
	v := view{groups: len(p.groups), unreached: unreached, stranded: s.stranded}
	for i, r := range s.reports {
		if hasPort(s.routers[i], p.Port) {
			r.unreached = slices.DeleteFunc(slices.Clone(p.groups), func(group string) bool { return slices.Contains(r.reached, group) })
			v.others = append(v.others, r)
		}
	}
	return v
}
