package greeting

import "time"

const (
	// While most handshakes are spare, one that has waited this long to begin is dropped.
	sparePatience = time.Second
	// That is judged by about the last so many, and by no fewer than a quarter of that.
	sparesJudged = 256
)

// spares counts the handshakes that were for nothing. Go's client dials once for each request that finds no connection, and keeps only the first
// that is ready. So a node with 50 watches makes 50 handshakes, which would cost more than the watches do. Nothing shows which are spare before they are done.
// But a spare one that is dropped never returns, while a client that has no connection yet dials again. See journal/reconnecting-nodes.md.
type spares struct{ finished, unused int }

// Finished counts a handshake that has succeeded.
func (p *Places) Finished() {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &p.spares
	s.finished++
	if s.finished > sparesJudged {
		s.finished, s.unused = s.finished/2, min(s.unused, s.finished)/2
	}
}

// Spare says that the client of a finished handshake has hung up without a request.
func (p *Places) Spare() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spares.unused++
}

// dropSparesLocked drops nothing of a crowd of different clients, whose first requests might be writes that they would not repeat.
func (p *Places) dropSparesLocked() {
	if p.spares.finished < sparesJudged/4 || p.spares.unused < p.spares.finished*5/6 {
		return
	}
	for p.fresh.Len() > 0 && time.Since(p.fresh.Back().Value.(*Greeting).since) >= sparePatience {
		p.dropOldestLocked()
	}
}
