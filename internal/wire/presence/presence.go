// Package presence ties a write to the client that waits for it, so that the write is not applied once that client has given up.
//
// A served call's context carries its Tie, and so does every write that is made with a context derived from it.
package presence

import (
	"context"
	"time"
)

// A Line is a client's connection.
type Line interface {
	// Seen returns when the client was last known to be waiting, and probes it if that is more than stale ago.
	// The time holds only for a call that is afterwards found not to be canceled.
	Seen(now time.Time, stale time.Duration) time.Time
	// AwaitSeen probes the client, and calls then on another goroutine when there is news.
	AwaitSeen(then func())
}

// A Tie says whose a write is. It stays valid after its call has been answered.
// The zero Tie is for a write that the store makes for itself.
type Tie struct {
	Line Line
	// EarliestDeadline is the soonest that the client's own deadline can be, if it has one.
	EarliestDeadline time.Time
}

type key struct{}

// With returns a context whose writes have that Tie. The context must end when the client gives up.
func With(ctx context.Context, tie Tie) context.Context { return context.WithValue(ctx, key{}, tie) }

// Detach returns a context for writes that must go on when the client has given up, such as a clean-up.
func Detach(ctx context.Context) context.Context { return With(context.WithoutCancel(ctx), Tie{}) }

// Of returns the Tie of a context's writes.
func Of(ctx context.Context) Tie {
	tie, _ := ctx.Value(key{}).(Tie)
	return tie
}
