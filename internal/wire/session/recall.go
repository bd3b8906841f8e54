package session

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Reads are held for a client's answer to a probe for leastPatience and two of its round trips, up to usualPatience.
// For a client that takes longer they are held only once a write of its has missed a chance, so they run freely for one of its round trips in two.
const leastPatience, usualPatience, mostPatience = 50 * time.Millisecond, 500 * time.Millisecond, shardapi.LongestHold

// Until a write of a client's has missed a chance, reads are not held for an answer that is far later than its answers usually are, as when it pauses.
const leastBriskPatience, briskTrips = 2 * time.Millisecond, 4

// A mark is a leader's stamp, and when it was heard. A write may carry that stamp if its client has answered a probe that left since.
type mark struct {
	stamp   shardapi.Stamp
	heardAt time.Duration
}

// A recall is a router's side of the rule at shardapi.Stamp: reads that the leader holds for this Writer.
type recall struct {
	mark
	releaseBy time.Duration
	awaited   []*client // had unsent writes when it came
}

// Recalled takes a leader's recall. Until it is released, writes go on under the stamp before.
func (w *Writer) Recalled(conn Conn, stamp shardapi.Stamp, now time.Duration) {
	if conn != w.conn {
		return
	}
	r := recall{mark: mark{stamp, now}, releaseBy: now}
	if len(w.recalls) > 0 {
		r.releaseBy = max(now, w.recalls[len(w.recalls)-1].releaseBy)
	}
	for _, c := range w.clients.list {
		if b, ok := c.line.(presence.Batcher); ok {
			b.ProbeAgain() // for the writes that are coming, too
		}
		if w.lacksAnswer(c, r.mark) {
			w.probe(c, now)
			r.await(c, now)
		}
	}
	if w.recalls = append(w.recalls, r); r.releaseBy > now {
		w.tell(shardapi.Hold{Stamp: stamp, For: r.releaseBy - now}, now)
	}
	w.release(now)
}

// askForRecalls tells the leader that a write waits for a client that is far, or may be. A leader recalls only the routers that
// it knows to be writing, so this one would else learn of its reads when they had overtaken the write, a whole probe later.
func (w *Writer) askForRecalls(c *client, now time.Duration) {
	if trip := c.line.Seen().RoundTrip; w.options.Docket == nil && !c.probed && len(w.recalls) == 0 && (trip == 0 || trip > usualPatience) {
		w.tell(shardapi.Hold{}, now)
	}
}

// lacksAnswer reports whether a client has writes to send that could not carry a mark's stamp.
func (w *Writer) lacksAnswer(c *client, m mark) bool {
	return c.unsent > 0 && !c.gone && !w.covers(c.line.Seen().Asked, m)
}

// covers reports whether a probe left after a mark.
func (w *Writer) covers(asked time.Time, m mark) bool {
	return !asked.Before(w.options.Epoch.Add(m.heardAt))
}

func (c *client) patience() time.Duration {
	seen := c.line.Seen()
	trip, most := seen.RoundTrip, usualPatience
	if c.missed > 0 {
		most = mostPatience
	}
	if trip > most {
		return 0
	}
	if c.missed == 0 && seen.TripBefore > 0 {
		most = min(most, leastBriskPatience+briskTrips*min(trip, seen.TripBefore))
	}
	return min(leastPatience+2*trip, most)
}

// waitsFor reports whether a client's answer is worth waiting for. A slow one's is not if its probe left after the recall, which it then covers.
func (r *recall) waitsFor(c *client, now time.Duration) bool {
	return now < c.probedAt+c.patience() && (c.probedAt <= r.heardAt || c.line.Seen().RoundTrip <= usualPatience)
}

// await has the recall wait for a client that has been probed, if that is worth it.
func (r *recall) await(c *client, now time.Duration) {
	if r.waitsFor(c, now) {
		r.awaited, r.releaseBy = append(r.awaited, c), max(r.releaseBy, now+min(2*c.patience(), mostPatience)) // for a probe under way, and one more
	}
}

// waits reports whether any client is left to wait for.
func (r *recall) waits(lacksAnswer func(*client) bool, now time.Duration) bool {
	for ; len(r.awaited) > 0 && now < r.releaseBy; r.awaited = r.awaited[:len(r.awaited)-1] {
		if c := r.awaited[len(r.awaited)-1]; lacksAnswer(c) && r.waitsFor(c, now) {
			return true
		}
	}
	return false
}

// release lets the reads of the oldest recalls go on, if no client is left to wait for.
func (w *Writer) release(now time.Duration) {
	for ; len(w.recalls) > 0; w.recalls = slices.Delete(w.recalls, 0, 1) {
		r := &w.recalls[0]
		if r.waits(func(c *client) bool { return w.lacksAnswer(c, r.mark) }, now) {
			return
		}
		w.adopt(r.mark)
		w.tell(shardapi.Hold{Stamp: r.stamp}, now)
	}
}

// A write starves once lists have overtaken it so often, or once if it is large. A lossy link seldom makes its router late that often in a row.
const mostOvertakings, leastStarving = 10, time.Second

// starvesFor counts an overtaking, and returns for how long reads should now wait for the write's router even if it is late, or 0.
func (w *Write) starvesFor() time.Duration {
	p, command := &w.progress, w.command(0)
	p.overtakings++
	if p.overtakings < mostOvertakings && len(command.Body)+len(command.Packed) < shardapi.LargeWrite {
		return 0
	}
	return max(leastStarving, 3*p.roundTrip)
}

// adopt has writes carry a stamp from now on, unless they have a later one.
func (w *Writer) adopt(m mark) {
	if m.stamp > w.mark.stamp {
		w.mark = m
	}
}

// tell sends a Hold behind the writes so far.
func (w *Writer) tell(h shardapi.Hold, now time.Duration) {
	h.More, h.Starving = w.clients.parked > 0, now < w.starvingUntil
	w.conn.Queue(shardapi.FrameHold, h.Append)
	w.unflushed++
	w.flush(now)
}
