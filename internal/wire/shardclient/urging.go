package shardclient

import "example.com/keyspace.git/internal/wire/shardapi"

// An urging puts a read's Urges to the replica that has the read, one at a time.
type urging struct {
	revisions <-chan int64 // nil while one is under way
	answer    chan result  // nil unless one is
	asked     question
}

// ask has the replica reach a revision. It uses the read's own connection, so that none is dialed for this.
func (u *urging) ask(c *Client, read question, revision int64) {
	u.revisions, u.answer = nil, make(chan result, 1)
	u.asked = c.sendOn(read.line, read.purpose, read.target, Read{Op: shardapi.OpRevision, MinRevision: revision}, u.answer)
}

// forget ends the question that is under way, if there is one, and readies the urging for the read's next.
func (u *urging) forget(q Read) {
	if u.answer != nil {
		u.asked.forget()
	}
	*u = urging{revisions: q.Urges}
}
