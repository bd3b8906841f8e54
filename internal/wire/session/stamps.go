package session

import (
	"slices"
	"sort"
	"time"

	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is a router's side of the rule at shardapi.FrameKeyRead.

// mostMarks is enough for every stamp of a busy client's round trip. Older ones are thinned out.
const mostMarks = 256

// HearStamp takes a stamp that the leader of a term has issued.
func (w *Writer) HearStamp(conn Conn, term uint64, stamp shardapi.Stamp, now time.Duration) {
	if conn == w.conn && term == w.term {
		w.heard.add(mark{stamp, now})
	}
}

// marks are stamps that have been heard of, ascending in both their fields.
type marks []mark

func (ms *marks) add(m mark) {
	if len(*ms) > 0 && m.stamp <= (*ms)[len(*ms)-1].stamp {
		return
	}
	if len(*ms) == mostMarks {
		for i := range mostMarks / 4 {
			(*ms)[i] = (*ms)[2*i]
		}
		*ms = slices.Delete(*ms, mostMarks/4, mostMarks/2)
	}
	*ms = append(*ms, m)
}

// latestAt returns the latest stamp that had been heard of by a time, or 0.
func (ms marks) latestAt(t time.Duration) shardapi.Stamp {
	later := sort.Search(len(ms), func(i int) bool { return ms[i].heardAt > t })
	if later == 0 {
		return 0
	}
	return ms[later-1].stamp
}

// stampFor returns the stamp for a write whose client has answered a probe that left at asked. It reports false if a later probe is needed.
func (w *Writer) stampFor(p *progress, asked time.Time) (shardapi.Stamp, bool) {
	stamp := max(w.mark.stamp, w.heard.latestAt(asked.Sub(w.options.Epoch)))
	ok := w.covers(asked, w.mark) && !asked.Before(p.tie.ProbeAfter)
	if w.hasReservation(p) {
		return max(stamp, p.reservation.stamp), ok && w.covers(asked, p.reservation.mark)
	}
	return stamp, ok
}

// awaitProbeAfter has a write wait for a probe that leaves after a read's stamp was heard, since it would otherwise be overtaken.
// A far client's does not. If its key is read again meanwhile, it has spent one more long round trip for nothing.
func (w *Writer) awaitProbeAfter(read shardapi.ReadStamp, tie *presence.Tie) {
	if read.Stamp == 0 || read.Term != w.term || tie.Line == nil || tie.Line.Seen().RoundTrip > leastPatience {
		return
	}
	first := sort.Search(len(w.heard), func(i int) bool { return w.heard[i].stamp >= read.Stamp })
	if first == len(w.heard) {
		return
	}
	heardAt := w.options.Epoch.Add(w.heard[first].heardAt)
	if heardAt.After(tie.ProbeAfter) {
		tie.ProbeAfter = heardAt
	}
}

// A leftReservation is what an attempt left with a leader, when a read of its key had overtaken it.
type leftReservation struct {
	mark
	conn Conn
	term uint64
}

func (w *Writer) hasReservation(p *progress) bool {
	return p.reservation.conn == w.conn && p.reservation.term == w.term
}

// reservationFor returns an attempt's Reservation. The next attempt may have to wait for a probe that is under way, and one more.
func (w *Writer) reservationFor(p *progress) (c shardapi.Reservation) {
	if p.tie.Line == nil || !w.marksKeys {
		return c
	}
	c.For = min(leastPatience+2*(p.tie.Line.Seen().RoundTrip+max(w.trips.usual(), p.roundTrip)), mostPatience)
	if w.hasReservation(p) {
		c.Redeems = p.reservation.stamp
	}
	return c
}

// overtaken takes the body of a leader's answer with that code.
func (w *Writer) overtaken(write *Write, body []byte, now time.Duration) {
	o, _ := shardapi.ParseOvertaking(body) // a wrong one only has the write overtaken again
	switch m := (mark{o.Stamp, now}); {
	case o.ByKey:
		write.progress.reservation = leftReservation{m, w.conn, w.term}
		w.heard.add(m)
	case w.options.Docket != nil:
		w.options.Docket.overtaken(write)
	default:
		w.starvingUntil = max(w.starvingUntil, now+write.starvesFor())
		w.adopt(m)
	}
	if w.options.Docket != nil && !write.progress.inDoubt {
		w.options.Docket.turnedAway(write)
	}
}
