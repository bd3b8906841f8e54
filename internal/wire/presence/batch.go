package presence

import (
	"slices"
	"time"
)

// One goroutine writes at most serveMost connections in turn, for at most serveFor.
const (
	serveMost = 32
	serveFor  = time.Millisecond
)

// A Batcher is a Line whose calls arrive, and may be answered, many at a time.
type Batcher interface {
	// AfterRead reports false unless the calls of one read are being handed out. It then has then called after the last.
	AfterRead(then func()) bool
	// ProbeAgain probes a client that sends a flood, even if a probe is under way. It leaves any other alone.
	ProbeAgain()
	// Claim makes the caller the connection's writer, unless it has one. If it reports true, output waits for Serve.
	Claim() bool
	// Serve writes what has gathered. It never waits for the client, and leaves to another goroutine what is not begun by the deadline.
	Serve(deadline time.Time)
}

// AfterRead calls then once the calls that arrived with this one have been handed out, which may be at once. then must not block.
func (t Tie) AfterRead(then func()) {
	if b, ok := t.Line.(Batcher); !ok || !b.AfterRead(then) {
		then()
	}
}

// Replies gathers the answers that one goroutine gives to many calls, so that each connection
// is written once, and by that goroutine. Waking another thread costs more than the write.
type Replies struct {
	last    Line
	claimed []Batcher
}

// Hold comes before a call on that line is answered. Send must follow, with nothing that blocks in between.
func (r *Replies) Hold(line Line) {
	if line == r.last {
		return
	}
	r.last = line
	if b, ok := line.(Batcher); ok && b.Claim() {
		r.claimed = append(r.claimed, b)
	}
}

// Send writes the answers, and leaves r ready for more. The caller must hold no lock, since watches get their turns too.
func (r *Replies) Send() {
	own := min(len(r.claimed), serveMost)
	for others := range slices.Chunk(r.claimed[own:], serveMost) {
		go serve(slices.Clone(others))
	}
	serve(r.claimed[:own])
	clear(r.claimed)
	r.last, r.claimed = nil, r.claimed[:0]
}

func serve(claimed []Batcher) {
	deadline := time.Now().Add(serveFor)
	for _, b := range claimed {
		b.Serve(deadline)
	}
}
