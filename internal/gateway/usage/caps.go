package usage

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	mostCaps   = 100
	longestCap = 24 * time.Hour
)

// Verbs are those that a key can have.
var Verbs = []string{"get", "list", "watch", "create", "update", "patch", "delete"}

// A Cap limits the requests that its key covers.
type Cap struct {
	Key
	PerSecond float64 `json:"per_s"` // 0 blocks them
	// For is how long it has left. A cap with none lifts the one that has the same key.
	For time.Duration `json:"for_ns"`
}

// Check says what is wrong with a cap.
func (c Cap) Check() error {
	switch {
	case c.User == "":
		return errors.New("a cap needs a user, as the command top shows it")
	case c.Verb != "" && !slices.Contains(Verbs, c.Verb):
		return fmt.Errorf("the verb must be one of %s", strings.Join(Verbs, ", "))
	case strings.Contains(c.Resource, "."):
		return errors.New("the resource must be given without its group, as the command top shows it")
	case !(c.PerSecond >= 0 && c.PerSecond <= 1e9):
		return errors.New("the rate must be from 0 to a billion")
	case c.For < 0 || c.For > longestCap:
		return fmt.Errorf("a cap can last for up to %v", longestCap)
	}
	return nil
}

// Caps are those of one gateway. They are safe for concurrent use.
type Caps struct {
	mu  sync.Mutex // for changes
	all atomic.Pointer[[]*limit]
}

type limit struct {
	Key
	until   time.Time
	limiter *rate.Limiter
}

func (l *limit) ended() bool { return !time.Now().Before(l.until) }

func (c *Caps) limits() []*limit {
	all := c.all.Load()
	if all == nil {
		return nil
	}
	return *all
}

// Set adds a cap, or replaces or lifts the one with its key.
func (c *Caps) Set(wanted Cap) error {
	err := wanted.Check()
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(c.limits()), func(l *limit) bool { return l.ended() || l.Key == wanted.Key })
	if wanted.For > 0 {
		burst := int(math.Ceil(wanted.PerSecond)) // a second's worth
		others = append(others, &limit{wanted.Key, time.Now().Add(wanted.For), rate.NewLimiter(rate.Limit(wanted.PerSecond), burst)})
	}
	if len(others) > mostCaps {
		return fmt.Errorf("a gateway holds %d caps at most", mostCaps)
	}
	c.all.Store(&others)
	return nil
}

// Allow counts a request against the caps that cover it, and reports whether it may pass.
func (c *Caps) Allow(key Key) bool {
	for _, l := range c.limits() {
		covers := l.User == key.User && (l.Resource == "" || l.Resource == key.Resource) && (l.Verb == "" || l.Verb == key.Verb)
		if covers && !l.ended() && !l.limiter.Allow() {
			return false
		}
	}
	return true
}

// List returns the caps that are in force.
func (c *Caps) List() (caps []Cap) {
	for _, l := range c.limits() {
		if !l.ended() {
			caps = append(caps, Cap{l.Key, float64(l.limiter.Limit()), time.Until(l.until)})
		}
	}
	return caps
}
