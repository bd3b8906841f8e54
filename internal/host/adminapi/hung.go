package adminapi

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

// hungGrace is how long a survey waits for supervisors that have hung before, since a command may make a dozen surveys.
const hungGrace = 100 * time.Millisecond

// hangs has, by address, when each supervisor was asked the first of the questions that it has let time out since it last answered.
type hangs struct{ since sync.Map }

func (h *hangs) note(address string, asked time.Time, err error) {
	if errors.Is(err, context.DeadlineExceeded) {
		h.since.LoadOrStore(address, asked)
	} else if err == nil {
		h.since.Delete(address)
	}
}

func (h *hangs) has(address string) bool {
	_, hung := h.since.Load(address)
	return hung
}

// latest returns when the last of them began, or the zero time.
func (h *hangs) latest() (began time.Time) {
	for _, since := range h.since.Range {
		if at, _ := since.(time.Time); at.After(began) {
			began = at
		}
	}
	return began
}

type supervisorsAnswer struct {
	Supervisor
	err error
}

// An inquiry is one survey's questions. Each runs its whole time, so a supervisor that was only slow is waited for again.
type inquiry struct {
	*Client
	answers chan supervisorsAnswer
	over    chan struct{}
	asked   map[string]bool
	open    map[string]bool // by address, whether it has hung before
}

// ask returns how many of some machines it had not asked yet.
func (q *inquiry) ask(ctx context.Context, machines ...*topology.Machine) (more int) {
	for _, m := range machines {
		if q.asked[m.AdminAddress] {
			continue
		}
		q.asked[m.AdminAddress], q.open[m.AdminAddress] = true, q.hung.has(m.AdminAddress)
		more++
		go func() {
			select {
			case q.answers <- q.askSupervisor(context.WithoutCancel(ctx), m.AdminAddress):
			case <-q.over:
			}
		}()
	}
	return more
}

// next returns an answer, until none is worth waiting for. A survey that is informed does without those that have hung before.
func (q *inquiry) next(ctx context.Context, informed bool) (a supervisorsAnswer, ok bool) {
	if len(q.open) == 0 {
		return a, false
	}
	var enough <-chan time.Time
	if informed && !slices.Contains(slices.Collect(maps.Values(q.open)), false) {
		enough = time.After(hungGrace)
	}
	select {
	case a = <-q.answers:
		delete(q.open, a.Address)
		return a, true
	case <-enough:
	case <-ctx.Done():
		a.err = ctx.Err()
	}
	clear(q.open)
	return a, a.err != nil
}

func (c *Client) askSupervisor(ctx context.Context, address string) supervisorsAnswer {
	ctx, cancel := context.WithTimeout(ctx, c.downAfter)
	defer cancel()
	asked := time.Now()
	s, err := c.supervisorAt(ctx, address, 0)
	c.hung.note(address, asked, err)
	return supervisorsAnswer{s, err}
}

// patienceFor returns a context for a question whose answer a command can do without, if it is to a supervisor that has hung.
func (c *Client) patienceFor(ctx context.Context, address string, usual time.Duration) (context.Context, context.CancelFunc) {
	if c.hung.has(address) {
		usual = min(usual, statusTimeout)
	}
	return context.WithTimeout(ctx, usual)
}
