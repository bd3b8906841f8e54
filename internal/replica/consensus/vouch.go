package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Vouch is the operator's word that this disk is the one that the replica last used, and has lost nothing.
// It is refused while a silent keeper could still confirm the seal on a copy of that disk.
func (n *Node) Vouch() error { return n.recovery.vouch(n.recovery.checkSealIsVoid()) }

// VouchDespiteSeal is Vouch with the further word that no copy of the disk can meet a token of its seal. That holds if
// no disk is ever put back from a copy. It also holds if the silent keepers' machines are off, since tokens live in memory.
// A replica cannot find out either by itself: a keeper that was shut down after it is as silent as one that is cut off.
func (n *Node) VouchDespiteSeal() error { return n.recovery.vouch(nil) }

// vouch proves the disk, unless the replica knows better. sealObjection counts only if it has no other reason to refuse.
func (r *recovery) vouch(sealObjection error) error {
	switch {
	case r.stage == proven || r.marking:
	case r.lost:
		return errors.New("its log is known to have lost data")
	case r.founding() || r.changing || r.retired:
		return errors.New("it has not joined its shard")
	case r.forced || r.leader != 0 || slices.ContainsFunc(r.members.others, func(id uint64) bool { return r.reports[id].Leads }):
		return errors.New("it is rejoining by itself")
	case slices.ContainsFunc(r.later(r.reports), func(id uint64) bool { return r.reports[id].Last.Index > FoundingIndex }):
		return fmt.Errorf("the data of %s is from a later restore or recovery", r.names(r.later(r.reports)))
	case sealObjection != nil:
		return sealObjection
	default:
		r.prove("an operator vouches for it")
	}
	return nil
}

// checkSealIsVoid returns an error while a copy of this disk could still be proven by its seal.
// A refused connection does not show that a keeper has stopped, since a firewall can send the refusal.
func (r *recovery) checkSealIsVoid() error {
	seal := r.seal
	if r.stage != silent || seal.Keepers == 0 || r.voided {
		return nil
	}
	if left := tokensGoneAfter - r.keeper.clock().Sub(r.startedAt); left > 0 {
		return fmt.Errorf("its seal is kept by %s, which may still run and would trust a copy of this disk: "+
			"if those machines are switched off, add --silent-machines-are-off. Otherwise start one of them, even with an empty directory, or vouch again in %v",
			r.names(r.keepersOf(seal)), left.Round(time.Second))
	}
	return nil
}
