package adminapi

import (
	"context"
	"errors"
	"iter"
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

// askSupervisors yields each machine's answer as it comes. Once informed, it ends without those that have hung before.
// Every question runs its whole time, so one that was only slow is waited for again.
func (c *Client) askSupervisors(ctx context.Context, machines []*topology.Machine, informed func() bool) iter.Seq[supervisorsAnswer] {
	return func(yield func(supervisorsAnswer) bool) {
		answers, awaited := make(chan supervisorsAnswer, len(machines)), map[string]bool{}
		for _, m := range machines {
			if !c.hung.has(m.AdminAddress) {
				awaited[m.AdminAddress] = true
			}
			go func() { answers <- c.askSupervisor(context.WithoutCancel(ctx), m.AdminAddress) }()
		}
		var enough <-chan time.Time
		for range machines {
			if len(awaited) == 0 && informed() {
				enough = time.After(hungGrace)
			}
			select {
			case a := <-answers:
				if delete(awaited, a.Address); !yield(a) {
					return
				}
			case <-enough:
				return
			case <-ctx.Done():
				yield(supervisorsAnswer{err: ctx.Err()})
				return
			}
		}
	}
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
