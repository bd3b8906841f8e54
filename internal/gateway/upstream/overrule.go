package upstream

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/internal/gateway/awake"
)

const (
	// lookTime is for a read of a cache as it is, which even a late apiserver answers at once.
	lookTime = 2 * time.Second
	// catchUpTime is how long a cache has to come as far as another.
	catchUpTime = 500 * time.Millisecond
)

// comparisons finds whether one apiserver may overrule another's refusal. It is safe for concurrent use.
//
// A refusal may mean that its apiserver has yet to hear of a new pod, or that it is the first to hear that a pod is gone.
// So only one whose cache of pods has come as far is asked. See journal/bugs/a-late-apiserver-overrules-a-refusal.md.
// A request keeps its turn meanwhile, so none waits for a cache that was behind at the last look too.
type comparisons struct {
	mu sync.Mutex
	// waiting has an entry for each pair that is being compared, with those who came too late for that, and share the next comparison.
	waiting map[pair][]func(*Server)
	behind  sync.Map // has each pair whose other was behind at the last look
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
		server := c.betterInformed(p)
		for _, ask := range asks {
			ask(server)
		}
	}
}

func (c *comparisons) betterInformed(p pair) *Server {
	_, wasBehind := c.behind.LoadAndDelete(p)
	informed, behind := compare(p.refuser.podVersion, p.other.podVersion, wasBehind)
	if behind {
		c.behind.Store(p, true)
	}
	if informed {
		return p.other
	}
	return p.refuser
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

// compare reports whether the other may be asked, and whether it was behind at the first look.
// It is held to the store's version if the refuser does not tell its own.
func compare(refuser, other podVersions, wasBehind bool) (informed, behind bool) {
	const fromCache = "&resourceVersion=0"
	needed, err := refuser(fromCache, lookTime)
	if err != nil {
		_, err = other("", catchUpTime)
		return err == nil, wasBehind
	}
	if has, err := other(fromCache, lookTime); err == nil && has >= needed {
		return true, false
	}
	if wasBehind {
		return false, true
	}
	_, err = other("&resourceVersionMatch=NotOlderThan&resourceVersion="+strconv.FormatUint(needed, 10), catchUpTime)
	return err == nil, true
}

// podVersions gives the version of an apiserver's list of pods, for the rest of a query.
type podVersions func(query string, timeout time.Duration) (uint64, error)

func (s *Server) podVersion(query string, timeout time.Duration) (uint64, error) {
	ctx, cancel := awake.WithTimeout(context.Background(), timeout)
	defer cancel()
	var list struct{ Metadata metav1.ListMeta }
	if err := s.Ask(ctx, http.MethodGet, podProbe+query, "", nil, &list); err != nil {
		return 0, err
	}
	return strconv.ParseUint(list.Metadata.ResourceVersion, 10, 64)
}
