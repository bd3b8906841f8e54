package proposer

import (
	"cmp"
	"time"
)

const (
	leastSlack, mostSlack = 50 * time.Millisecond, 5 * time.Second
	// The most on a protected shard, outside a router's turn and beyond two commits. Where the whole network is slow, those are too.
	mostProtectedSlack = 100 * time.Millisecond
	// An overtaken write is given the time to come again at 4 Mbit/s.
	resendPerByte = 2 * time.Microsecond
	longestRest   = time.Second // between a router's turns
)

// delays are the last two times that something took.
type delays struct{ last, before time.Duration }

func (d *delays) add(took time.Duration) { d.last, d.before = took, cmp.Or(d.last, took) }

// usual returns the shorter of the two, since a pause or a lost packet lengthens only one of them.
func (d *delays) usual() time.Duration { return min(d.last, d.before) }

// A turn is a time in which a protected shard's reads wait for a router as any other shard's do, so that its overtaken writes
// can pass. A rest follows, so that a sick router does not slow reads all the time.
type turn struct{ until, restUntil time.Duration }

// beginTurn follows an overtaken write. In one round trip all that are on their way are overtaken too, and in another they come again.
// Two more are for those that waited for credit meanwhile.
func (r *recalled) beginTurn(now time.Duration) {
	if now >= r.turn.restUntil {
		length := r.needs() + 2*r.answers.usual()
		r.turn = turn{until: now + length, restUntil: now + length + r.answers.usual() + min(length, longestRest)}
	}
}

// needs returns the time for two round trips, and for the overtaken writes to come again.
func (r *recalled) needs() time.Duration {
	return min(max(leastSlack, 2*r.answers.usual())+time.Duration(r.resends)*resendPerByte, mostSlack)
}

// slack returns how long reads wait for a router to answer a recall. The answer comes behind that router's writes.
func (p *Proposer) slack(r *Router) time.Duration {
	most := mostSlack
	if p.policy.Protected && time.Duration(p.recalls.issued) >= r.turn.until {
		most = min(most, mostProtectedSlack+2*p.recalls.commits.usual())
	}
	if r.answers.usual() > most {
		return leastSlack // it would be late anyway
	}
	return min(r.needs(), most)
}
