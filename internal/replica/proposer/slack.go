package proposer

import "time"

const (
	leastSlack, mostSlack = 50 * time.Millisecond, 5 * time.Second
	// The most on a protected shard, beyond two commits. Where the whole network is slow, those are too.
	mostProtectedSlack = 100 * time.Millisecond
	// An overtaken write is given the time to come again at 4 Mbit/s.
	resendPerByte = 2 * time.Microsecond
)

// delays are the last two times that something took.
type delays struct{ last, before time.Duration }

func (d *delays) add(took time.Duration) { d.last, d.before = took, d.last }

// usual returns the shorter of the two, since a pause or a lost packet lengthens only one of them.
func (d *delays) usual() time.Duration { return min(d.last, d.before) }

// slack returns how long reads wait for a router to answer a recall. The answer comes behind that router's writes.
func (p *Proposer) slack(r *Router) time.Duration {
	most := mostSlack
	if p.policy.Protected {
		most = min(most, mostProtectedSlack+2*p.recalls.commits.usual())
	}
	trip := r.answers.usual()
	if trip > most {
		return leastSlack // it would be late anyway
	}
	return min(max(leastSlack, 2*trip)+time.Duration(r.resends)*resendPerByte, most)
}
