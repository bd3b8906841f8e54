package session

import (
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is how a Writer uses its Docket, if it has one.

// drivesDocket reports whether the Writer's group is the one that gives out permits.
func (w *Writer) drivesDocket() bool { return w.options.Docket != nil && w.options.Stripes == 0 }

// hasPermit reports whether writes should leave the queue. None goes to a stripe that would take it and not run it,
// since each that was given up there would hold up the reads of all stripes.
func (w *Writer) hasPermit(now time.Duration) bool {
	return w.options.Docket == nil || !w.down.Load() && w.options.Docket.hasPermit(w, w.options.Epoch.Add(now))
}

// admit returns the permit for an attempt, and what is left of present once that is taken into account.
func (w *Writer) admit(write *Write, present bool, now time.Duration) (permit shardapi.Permit, permitted, stillPresent bool) {
	if w.options.Docket == nil || write == w.opening {
		return permit, true, present
	}
	permit, present = w.options.Docket.admit(w, write, present, w.options.Epoch.Add(now))
	return permit, !permit.IsZero(), present
}

func (w *Writer) leaveDocket(p *progress, reply shardapi.Reply) {
	if p.entry.owner != nil {
		w.options.Docket.change(func(ws *openWrites) { ws.end(p, reply, p.conn != nil && !p.inDoubt && w.leader != nil) })
	}
}

func (w *Writer) answeredLate(conn Conn, a shardapi.WriteAnswer) {
	if w.options.Docket != nil {
		w.options.Docket.change(func(ws *openWrites) { ws.answeredLate(conn, a) })
	}
}

// tellDocketOf passes on the leader that the Writer is about to follow.
func (w *Writer) tellDocketOf(leader Leader) {
	if w.options.Docket != nil && w.leader != nil && (leader.Conn != w.conn || leader.Term != w.term) {
		w.options.Docket.change(func(ws *openWrites) {
			ws.abandonUnanswered(func(name attemptName, _ attempt) bool { return name.conn == w.conn })
		})
	}
	if w.down.Store(leader.Conn == nil || leader.Stalled); w.drivesDocket() {
		w.options.Docket.follow(leader)
	}
}
