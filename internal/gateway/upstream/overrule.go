package upstream

import (
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/internal/gateway/awake"
)

// catchUpTime is how long an apiserver has to show that it knows what another did. A true refusal waits for that.
const catchUpTime = 2 * time.Second

// comparisons finds whether one apiserver may overrule another's refusal. It is safe for concurrent use.
//
// A refusal may mean that its apiserver has yet to hear of a new pod, or that it is the first to hear that a pod is gone.
// So only one whose cache of pods has come as far is asked. See journal/bugs/a-late-apiserver-overrules-a-refusal.md.
type comparisons struct {
	mu sync.Mutex
	// waiting has an entry for each pair that is being compared, with those who came too late for that, and share the next comparison.
	waiting map[pair][]func(*Server)
}

type pair struct{ refuser, other *Server }

// askBetterInformed calls ask, in another goroutine, with other if that knows all that the refuser does, and else with the refuser. It must not wait.
func (c *comparisons) askBetterInformed(refuser, other *Server, ask func(*Server)) {
	p := pair{refuser, other}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting == nil {
		c.waiting = map[pair][]func(*Server){}
	}
	earlier, underWay := c.waiting[p]
	c.waiting[p] = append(earlier, ask)
	if !underWay {
		go c.compareForAll(p)
	}
}

func (c *comparisons) compareForAll(p pair) {
	for asks := c.take(p); len(asks) > 0; asks = c.take(p) {
		server := p.betterInformed()
		for _, ask := range asks {
			ask(server)
		}
	}
}

func (c *comparisons) take(p pair) []func(*Server) {
	c.mu.Lock()
	defer c.mu.Unlock()
	asks := c.waiting[p]
	if c.waiting[p] = nil; len(asks) == 0 {
		delete(c.waiting, p)
	}
	return asks
}

// betterInformed holds the other to the store's version if the refuser does not tell its own.
func (p pair) betterInformed() *Server {
	probe := podProbe
	if version, err := p.refuser.podVersion(podProbe + "&resourceVersion=0"); err == nil && version != "" {
		probe += "&resourceVersionMatch=NotOlderThan&resourceVersion=" + url.QueryEscape(version)
	}
	if _, err := p.other.podVersion(probe); err != nil {
		return p.refuser
	}
	return p.other
}

func (s *Server) podVersion(probe string) (string, error) {
	ctx, cancel := awake.WithTimeout(context.Background(), catchUpTime)
	defer cancel()
	var list struct{ Metadata metav1.ListMeta }
	err := s.Ask(ctx, http.MethodGet, probe, "", nil, &list)
	return list.Metadata.ResourceVersion, err
}
