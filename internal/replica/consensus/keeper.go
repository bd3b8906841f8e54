package consensus

import "time"

// A keeper holds the tokens of peers' seals. seal.go has the protocol.
type keeper struct {
	*view
	clock func() time.Time

	ledTerm uint64 // the last in which this replica had a leader
	kept    map[uint64]keptToken
}

type keptToken struct {
	token   uint64
	askedBy uint64 // the nonce of the start that was stopping
	toldTo  uint64 // the nonce of the first later start that was heard, or 0
	drawnAt time.Time
}

// expired also asks the wall clock, since the monotonic one stands still while a machine is suspended.
func (k keptToken) expired(now time.Time) bool {
	return max(now.Sub(k.drawnAt), now.Round(0).Sub(k.drawnAt)) >= tokenLife
}

// drawToken returns the token for a peer that is stopping.
func (k *keeper) drawToken(id, nonce uint64) uint64 {
	if k.kept[id].askedBy != nonce {
		k.kept[id] = keptToken{token: k.rand.Uint64() | 1, askedBy: nonce, drawnAt: k.clock()}
	}
	return k.kept[id].token
}

func (k *keeper) dropTokens() { clear(k.kept) }

// noteLeader drops the kept tokens when a new leader is known.
func (k *keeper) noteLeader() {
	if k.leader != 0 && k.term != k.ledTerm {
		k.ledTerm = k.term
		k.dropTokens()
	}
}

// tokenFor returns the token that is kept for a peer, if this is the first of its starts to ask, and otherwise 0.
func (k *keeper) tokenFor(id, nonce uint64) uint64 {
	t, ok := k.kept[id]
	if !ok || nonce == t.askedBy || (t.toldTo != 0 && t.toldTo != nonce) || t.expired(k.clock()) {
		return 0
	}
	t.toldTo = nonce
	k.kept[id] = t
	return t.token
}
