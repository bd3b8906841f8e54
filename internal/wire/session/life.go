package session

import (
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// Each attempt to send a write has a life: the leader may append it only for that long after the caller was last known
// to be waiting. The life grows with the leader's round trip, but not the age that this knowledge may have when the attempt is made:
// a round trip may have been long only because this process was paused.
const (
	// longLife bounds how late a write can land that was canceled before its deadline, if no read has come between.
	longLife = 500 * time.Millisecond
	// shortLife applies once the caller's deadline may have passed unseen.
	shortLife = 10 * time.Millisecond
)

// roundTrips are the times that the leader took to answer two attempts, one sent after the other was answered.
type roundTrips struct{ last, before, answeredAt time.Duration }

func (r *roundTrips) add(sentAt, now time.Duration) {
	if sentAt >= r.answeredAt {
		*r = roundTrips{last: now - sentAt, before: r.last, answeredAt: now}
	}
}

// usual returns the shorter of the two, since one stall, however long, lengthens only one of them.
func (r *roundTrips) usual() time.Duration { return min(r.last, r.before) }

// lifeOf returns until when an attempt that is made now may be appended.
// It also returns the attempt's stamp, and reports false if the caller must be heard from first.
func (w *Writer) lifeOf(write *Write, now time.Duration) (until time.Duration, stamp shardapi.Stamp, ok bool) {
	p := &write.progress
	trip := max(w.trips.usual(), p.roundTrip)
	life := max(longLife, 2*trip)
	if p.tie.Line == nil {
		return min(p.sendBy, now+life), 0, true
	}
	seen := p.tie.Line.Seen()
	needed, surely := now+trip, p.surelyWantedUntil
	if surely < min(needed+shortLife, p.sendBy) {
		life, surely = shortLife+2*trip, p.sendBy
		life += min(seen.At.Sub(seen.Asked), mostPatience) / 8 // At is in doubt by eight times that, and a miss costs another probe
	}
	at := w.options.Epoch.Add(now)
	age := min(at.Sub(seen.At), life)
	if age > min(life, longLife)/4 {
		p.tie.Line.Probe()
	}
	until = now - age + life
	stamp, heard := w.stampFor(p, seen.Asked)
	return min(until, surely), stamp, until > needed && age < longLife && heard
}
