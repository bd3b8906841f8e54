// Package presence ties a write to the client that waits for it, so that the write is not applied once that client has given up.
//
// A served call's context carries its Tie, and so does every write that is made with a context derived from it.
package presence

import (
	"context"
	"time"
)

// A Line is a client's connection. Its own methods begin no probe while one is under way.
type Line interface {
	// Seen returns what the last answer to a probe showed. That holds only for a call that is afterwards found not to be canceled.
	Seen() Sighting
	// Probe asks the client for an answer.
	Probe()
	// AwaitSeen probes the client, and calls then on another goroutine once it has answered or the connection has ended. then must not block.
	AwaitSeen(then func(open bool))
}

// A Sighting is a client's answer to a probe. The zero Sighting is that of a client that has answered none.
type Sighting struct {
	Asked      time.Time     // when the probe left. The client had surely not given up by then
	At         time.Time     // nor by then, to within its usual round trip
	RoundTrip  time.Duration // of the whole probe, which for some clients is two pings in a row
	TripBefore time.Duration // the RoundTrip of the probe before, or 0
	GivenUp    uint64        // how many Counted calls had been canceled when the answer came
}

// Next returns the Sighting that follows s. An answer can wait in a socket too, so it is allowed only twice the time that the one before took.
func (s Sighting) Next(asked time.Time, took time.Duration) Sighting {
	return Sighting{Asked: asked, At: asked.Add(min(took, 2*s.RoundTrip)), RoundTrip: took, TripBefore: s.RoundTrip}
}

// A Tie says whose a write is. It stays valid after its call has been answered.
// The zero Tie is for a write that the store makes for itself.
type Tie struct {
	Line Line
	// EarliestDeadline is the soonest that the client's own deadline can be, if it has one.
	EarliestDeadline time.Time
	// ProbeAfter is when the client last had a read answered without a probe ahead of the answer. The write may be of that key,
	// and would then be overtaken, so it waits for a later probe.
	ProbeAfter time.Time
	// Counted says that the write is canceled only at its deadline, or in a way that Sighting.GivenUp counts.
	Counted bool
}

type key struct{}

// With returns a context whose writes have that Tie. The context must end when the client gives up.
func With(ctx context.Context, tie Tie) context.Context {
	tie.Counted = false // a context that is derived from it may end at any time
	return context.WithValue(ctx, key{}, tie)
}

// Detach returns a context for writes that must go on when the client has given up, such as a clean-up.
func Detach(ctx context.Context) context.Context { return With(context.WithoutCancel(ctx), Tie{}) }

// Of returns the Tie of a context's writes.
func Of(ctx context.Context) Tie {
	tie, _ := ctx.Value(key{}).(Tie)
	return tie
}
