package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// JoinTimes add up how long nodes have waited for each step of joining, beyond the step before. A node's first lists are all under way together.
type JoinTimes map[string]time.Duration

// A joinClock is safe for concurrent use.
type joinClock struct {
	mu    sync.Mutex
	times JoinTimes
}

// start returns a function for one node to call at the end of each step.
func (c *joinClock) start() (lap func(step string)) {
	last := time.Now()
	return func(step string) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.times[step], last = c.times[step]+time.Since(last), time.Now()
	}
}

func meanJoinTimes(crews []JoinTimes, nodes int) string {
	means := JoinTimes{}
	for _, times := range crews {
		for step, took := range times {
			means[step] += took / time.Duration(nodes)
		}
	}
	var steps []string
	for _, step := range slices.Sorted(maps.Keys(means)) {
		steps = append(steps, fmt.Sprint(step, " ", means[step].Round(time.Millisecond)))
	}
	return strings.Join(steps, ", ")
}
