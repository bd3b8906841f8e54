package consensus

import (
	"errors"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/replica/wal"
)

// A replica that stops cleanly can come back from a reboot with only some of its peers. It takes
// a random token from each of them, its keepers, stops taking part, and stores the tokens' sum.
// At its next start, that disk is current if every keeper still holds its token.
//
// Once the replica has taken part again, an old copy of the sealed disk must be refused. Keepers hold
// tokens in memory alone, and there are enough of them that any quorum without the replica has one.
// However the replica rejoins, at least one token becomes unavailable to any later start:
//
//   - If it rejoins by the seal, the witness or all replicas' reports, a keeper has answered that start,
//     and tells its token to no other.
//   - If it rejoins by a welcome, a keeper has followed a newly elected leader, and dropped its tokens then.
//   - If an operator vouches for it, a keeper has answered that start, or the tokens have expired. Or the operator
//     knows that the keepers' machines are off, or that no copy is ever put back: see VouchDespiteSeal.
//
// A change of members could make a quorum with no keeper, so it drops them too.
// journal/sealing-a-disk.md has the whole argument.

const (
	// tokenLife is long enough for a reboot. Nothing else can void the token of a keeper that is paused or cut off.
	tokenLife = 10 * time.Minute
	// tokensGoneAfter allows for clocks that run at different rates.
	tokensGoneAfter = tokenLife + tokenLife/20
)

// ErrStopped is returned by Write once all that Stop began is done.
var ErrStopped = errors.New("consensus: stopped")

// A sealing gathers the tokens while this replica stops.
type sealing struct {
	*view
	node     actor
	keeper   *keeper
	recovery *recovery

	keepers   []uint64
	tokens    map[uint64]uint64 // by keeper; nil until Stop
	stoppedAt int
}

func (s *sealing) stopping() bool { return s.tokens != nil }

// A SealRequest asks for a token, and comes back with one.
type SealRequest struct {
	Nonce, LedTerm, Roster uint64 // the asker's; Roster is a version
	Token                  uint64 // 0 in the question
}

// Stop seals the log with some peers, if enough of them answer soon. They should be on other
// machines. Either way the Node then takes no further part, and Write returns ErrStopped.
func (n *Node) Stop(keepers []uint64) { n.sealing.stop(keepers) }

func (s *sealing) stop(keepers []uint64) {
	if s.tokens == nil && !s.retired {
		s.keepers = slices.DeleteFunc(slices.Clone(keepers), func(id uint64) bool { return id == s.id || !s.members.votes(id) })
		s.tokens, s.stoppedAt = map[uint64]uint64{}, s.now
		s.tickStop()
	}
}

func (s *sealing) tickStop() {
	switch waited := s.now - s.stoppedAt; {
	case s.recovery.stage != proven || len(s.keepers) < s.members.quorum()-1 || len(s.tokens) == len(s.keepers) || waited >= s.timeout:
		s.finishStop()
	case s.leader != 0 || waited >= s.timeout/2: // the election that a handover began would void the tokens
		for _, id := range s.keepers {
			if s.tokens[id] == 0 {
				s.node.send(id, Message{Seal: &SealRequest{Nonce: s.recovery.nonce, LedTerm: s.keeper.ledTerm, Roster: s.members.active.Version}})
			}
		}
	}
}

func (s *sealing) hearSealRequest(from uint64, q SealRequest) {
	switch {
	case q.Token != 0:
		if s.tokens != nil && q.Nonce == s.recovery.nonce && q.Roster == s.members.active.Version && slices.Contains(s.keepers, from) {
			if s.tokens[from] = q.Token; len(s.tokens) == len(s.keepers) {
				s.finishStop()
			}
		}
	case s.tokens == nil && s.recovery.stage == proven && s.keeper.ledTerm >= q.LedTerm && s.members.steady(s.applied.Index) && q.Roster == s.members.active.Version:
		q.Token = s.keeper.drawToken(from, q.Nonce)
		s.node.send(from, Message{Seal: &q})
	}
}

func (s *sealing) finishStop() {
	var seal wal.Seal
	tokens := s.tokens
	if len(tokens) > 0 && len(tokens) >= s.members.quorum()-1 && s.recovery.stage == proven && s.members.steady(s.applied.Index) && s.members.votes(s.id) {
		for id, token := range tokens {
			seal.Keepers, seal.Sum = seal.Keepers|roster.Bit(id), seal.Sum+token
		}
		s.log.Info("sealing the log", "keepers", s.names(s.keepersOf(seal)))
	}
	s.node.leave(func(log Log) error {
		if seal.Keepers == 0 {
			return ErrStopped
		}
		return errors.Join(log.SetSeal(seal), ErrStopped)
	})
}

func (v *view) keepersOf(seal wal.Seal) []uint64 {
	return slices.DeleteFunc(v.members.latest().In(roster.Voter), func(id uint64) bool { return !Set(seal.Keepers).Has(id) })
}

// weighSeal proves a sealed disk if the keepers' answers allow it.
func (r *recovery) weighSeal(reports map[uint64]heardReport) {
	if r.stage != silent || r.seal.Keepers == 0 {
		return
	}
	var confirmed wal.Seal
	for _, id := range r.keepersOf(r.seal) {
		heard, ok := reports[id]
		if r.voided = r.voided || ok; heard.history == r.History && heard.Kept != 0 {
			confirmed.Keepers, confirmed.Sum = confirmed.Keepers|roster.Bit(id), confirmed.Sum+heard.Kept
		}
	}
	if confirmed == r.seal {
		r.prove("its peers confirm its seal")
	} else if r.witnessed && r.voided {
		r.prove("its witness vouches for it")
	}
}
