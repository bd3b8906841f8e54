package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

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
//   - If an operator vouches for it, a keeper has answered that start, or the tokens have expired.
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

type sealing struct {
	ledTerm uint64               // the last in which this replica had a leader
	kept    map[uint64]keptToken // for peers
	clock   func() time.Time

	// If this replica started with a seal.
	startedAt time.Time
	voided    bool // a keeper has answered this start, so no later one can use the seal

	// While this replica stops.
	keepers   []uint64
	tokens    map[uint64]uint64 // by keeper; nil until Stop
	stoppedAt int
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

// A SealRequest asks for a token, and comes back with one.
type SealRequest struct {
	Nonce, LedTerm, Roster uint64 // the asker's; Roster is a version
	Token                  uint64 // 0 in the question
}

// Stop seals the log with some peers, if enough of them answer soon. They should be on other
// machines. Either way the Node then takes no further part, and Write returns ErrStopped.
func (n *Node) Stop(keepers []uint64) {
	if s := &n.sealing; s.tokens == nil && !n.retired {
		s.keepers = slices.DeleteFunc(slices.Clone(keepers), func(id uint64) bool { return id == n.id || !n.members.votes(id) })
		s.tokens, s.stoppedAt = map[uint64]uint64{}, n.now
		n.tickStop()
	}
}

func (n *Node) tickStop() {
	s := &n.sealing
	switch waited := n.now - s.stoppedAt; {
	case n.recovery.stage != proven || len(s.keepers) < n.members.quorum()-1 || len(s.tokens) == len(s.keepers) || waited >= n.timeout:
		n.finishStop()
	case n.leader != 0 || waited >= n.timeout/2: // the election that a handover began would void the tokens
		for _, id := range s.keepers {
			if s.tokens[id] == 0 {
				n.send(id, Message{Seal: &SealRequest{Nonce: n.recovery.nonce, LedTerm: s.ledTerm, Roster: n.members.active.Version}})
			}
		}
	}
}

func (n *Node) hearSealRequest(from uint64, q SealRequest) {
	s := &n.sealing
	switch {
	case q.Token != 0:
		if s.tokens != nil && q.Nonce == n.recovery.nonce && q.Roster == n.members.active.Version && slices.Contains(s.keepers, from) {
			if s.tokens[from] = q.Token; len(s.tokens) == len(s.keepers) {
				n.finishStop()
			}
		}
	case s.tokens == nil && n.recovery.stage == proven && s.ledTerm >= q.LedTerm && n.members.steady(n.applied.Index) && q.Roster == n.members.active.Version:
		if s.kept[from].askedBy != q.Nonce {
			s.kept[from] = keptToken{token: n.rand.Uint64() | 1, askedBy: q.Nonce, drawnAt: s.clock()}
		}
		q.Token = s.kept[from].token
		n.send(from, Message{Seal: &q})
	}
}

func (n *Node) finishStop() {
	var seal wal.Seal
	tokens := n.sealing.tokens
	if len(tokens) > 0 && len(tokens) >= n.members.quorum()-1 && n.recovery.stage == proven && n.members.steady(n.applied.Index) && n.members.votes(n.id) {
		for id, token := range tokens {
			seal.Keepers, seal.Sum = seal.Keepers|roster.Bit(id), seal.Sum+token
		}
		n.log.Info("sealing the log", "keepers", n.names(n.keepersOf(seal)))
	}
	n.leave(func(log Log) error {
		if seal.Keepers == 0 {
			return ErrStopped
		}
		return errors.Join(log.SetSeal(seal), ErrStopped)
	})
}

// leave ends the Node's part in Raft. The last job follows all that it may have acknowledged.
func (n *Node) leave(last func(Log) error) {
	n.failReads()
	n.retired, n.role, n.leader = true, raft.StateFollower, 0
	n.persist(DiskJob{change: last})
}

func (n *Node) keepersOf(seal wal.Seal) []uint64 {
	return slices.DeleteFunc(n.members.latest().In(roster.Voter), func(id uint64) bool { return !Set(seal.Keepers).Has(id) })
}

// noteLeader drops the kept tokens when a new leader is known.
func (n *Node) noteLeader() {
	if s := &n.sealing; n.leader != 0 && n.term != s.ledTerm {
		s.ledTerm = n.term
		clear(s.kept)
	}
}

// tokenFor returns the token that is kept for a peer, if this is the first of its starts to ask, and otherwise 0.
func (n *Node) tokenFor(id, nonce uint64) uint64 {
	k, ok := n.sealing.kept[id]
	if !ok || nonce == k.askedBy || (k.toldTo != 0 && k.toldTo != nonce) || k.expired(n.sealing.clock()) {
		return 0
	}
	k.toldTo = nonce
	n.sealing.kept[id] = k
	return k.token
}

// weighSeal proves a sealed disk if the keepers' answers allow it.
func (n *Node) weighSeal(reports map[uint64]heardReport) {
	r := &n.recovery
	if r.stage != silent || r.seal.Keepers == 0 {
		return
	}
	var confirmed wal.Seal
	s := &n.sealing
	for _, id := range n.keepersOf(r.seal) {
		heard, ok := reports[id]
		if s.voided = s.voided || ok; heard.history == n.History && heard.Kept != 0 {
			confirmed.Keepers, confirmed.Sum = confirmed.Keepers|roster.Bit(id), confirmed.Sum+heard.Kept
		}
	}
	if confirmed == r.seal {
		n.prove("its peers confirm its seal")
	} else if r.witnessed && s.voided {
		n.prove("its witness vouches for it")
	}
}

// Vouch is the operator's word that this disk is the one that the replica last used, and has lost nothing.
func (n *Node) Vouch() error {
	switch r := &n.recovery; {
	case r.stage == proven || r.marking:
	case r.lost:
		return errors.New("its log is known to have lost data")
	case n.founding() || n.changing || n.retired:
		return errors.New("it has not joined its shard")
	case r.forced || n.leader != 0 || slices.ContainsFunc(n.members.others, func(id uint64) bool { return r.reports[id].Leads }):
		return errors.New("it is rejoining by itself")
	default:
		if err := n.checkSealIsVoid(); err != nil {
			return err
		}
		n.prove("an operator vouches for it")
	}
	return nil
}

// checkSealIsVoid returns an error while a copy of this disk could still be proven by its seal.
// A refused connection does not show that a keeper has stopped, since a firewall can send the refusal.
func (n *Node) checkSealIsVoid() error {
	s, seal := &n.sealing, n.recovery.seal
	if n.recovery.stage != silent || seal.Keepers == 0 || s.voided {
		return nil
	}
	if left := tokensGoneAfter - s.clock().Sub(s.startedAt); left > 0 {
		return fmt.Errorf("its seal is kept by %s, which may still run and would trust a copy of this disk: start that, even with an empty directory, or vouch again in %v",
			n.names(n.keepersOf(seal)), left.Round(time.Second))
	}
	return nil
}
