package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

// A contextUser does to a context whatever it is told, and notes all that it sees.
type contextUser struct {
	ctx       context.Context
	end       func()
	afterFunc func(func()) func() bool
	stops     []func() bool
	children  []context.Context
	runs      atomic.Int64
	seen      []any
}

func (u *contextUser) do(t *testing.T, step int) {
	switch step {
	case 0:
		u.end()
	case 1:
		bit := int64(1) << (2 * len(u.stops))
		u.stops = append(u.stops, u.afterFunc(func() { u.runs.Add(bit) }))
	case 2:
		child, cancel := context.WithTimeout(u.ctx, time.Hour)
		t.Cleanup(cancel)
		u.children = append(u.children, child)
	case 3:
		select {
		case <-u.ctx.Done():
			u.seen = append(u.seen, context.Cause(u.ctx))
		default:
		}
	default:
		if len(u.stops) > 0 {
			u.seen = append(u.seen, u.stops[step%len(u.stops)]())
		}
	}
	synctest.Wait()
	u.seen = append(u.seen, u.ctx.Err(), u.runs.Load())
	for _, child := range u.children {
		u.seen = append(u.seen, child.Err())
	}
}

func TestPresenceActsAsAStandardContext(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		steps := rapid.SliceOfN(rapid.IntRange(0, 6), 1, 12).Draw(r, "steps")
		var ours, standard contextUser
		synctest.Test(t, func(t *testing.T) {
			p := new(presence)
			ours.ctx, ours.end, ours.afterFunc = p, p.leave, p.AfterFunc
			standard.ctx, standard.end = context.WithCancel(context.Background())
			standard.afterFunc = func(f func()) func() bool { return context.AfterFunc(standard.ctx, f) }
			for _, step := range steps {
				ours.do(t, step)
				standard.do(t, step)
			}
		})
		if !slices.Equal(ours.seen, standard.seen) {
			r.Fatalf("saw %v, and with a standard context %v", ours.seen, standard.seen)
		}
	})
}
