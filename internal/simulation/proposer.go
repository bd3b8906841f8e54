package simulation

import (
	"slices"
	"time"

	"keyspace/internal/codec"
	"keyspace/internal/consensus"
	"keyspace/internal/shardapi"
	"keyspace/internal/state"
)

const probeEvery = 250 * time.Millisecond

// A request is one attempt at an operation, as a replica gets it.
type request struct {
	shardapi.Command
	reply func(shardapi.Reply)
}

func (r request) answer(reply shardapi.Reply) {
	reply.Body = slices.Clone(reply.Body)
	r.reply(reply)
}

// A proposer is the part of a process that serves clients.
type proposer struct {
	clock      consensus.ShardClock
	queue      []request
	waiting    map[consensus.Position][]request // in the log, by entry
	unanswered map[uint64][]request             // held by a stripe, by index
	proposedAt time.Duration
	planned    bool
}

func (p *process) inEpoch() bool { return p.store.Stats().Epoch >= p.node.Status().Epoch }

func (p *process) serve(r request) {
	switch {
	case !p.node.Serving() || !p.inEpoch():
		r.answer(shardapi.Reply{Code: shardapi.Resend})
	case r.Op.IsWrite():
		p.queue = append(p.queue, r)
	default:
		p.node.Read(func(ok bool) {
			p.later(p.upTo(time.Millisecond), func() {
				if ok && p.store.Progress() != nil {
					p.readStripe(r)
				} else if ok {
					r.answer(p.store.Read(r.Op, r.Body, nil))
				} else {
					r.answer(shardapi.Reply{Code: shardapi.Resend})
				}
			})
		})
	}
}

// planProposal takes the queue and its stamp now, and proposes them a moment later.
func (p *process) planProposal() {
	if !p.node.Serving() {
		p.queue = nil
	}
	if p.planned || !p.node.Accepting() || (len(p.queue) == 0 && p.now-p.proposedAt < probeEvery) {
		return
	}
	p.node.SetIdle(len(p.queue) == 0)
	requests, term := p.queue, p.node.Term()
	var commands []byte
	for _, r := range requests {
		commands = r.Append(commands)
	}
	if !p.inEpoch() {
		commands = shardapi.Command{Op: shardapi.OpNewEpoch, Body: codec.AppendUint(nil, p.node.Status().Epoch)}.Append(commands)
	}
	entry := state.EncodeEntry(p.clock.Stamp(p.readClock()), commands)
	if progress := p.store.Progress(); progress != nil {
		entry = progress.Wrap(entry, p.node.Status().Epoch, len(requests))
	}
	p.queue, p.planned, p.proposedAt = nil, true, p.now
	p.later(p.upTo(2*time.Millisecond), func() {
		p.planned = false
		if p.node.Term() == term {
			if index, err := p.node.Propose(entry); err == nil {
				p.waiting[consensus.Position{Term: term, Index: index}] = requests
				return
			}
		}
		for _, r := range requests {
			r.answer(shardapi.Reply{Code: shardapi.Resend})
		}
	})
}
