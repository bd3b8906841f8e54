package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/replica/wal"
)

// A replica whose witness does not vouch for its disk may have forgotten votes
// and acknowledged entries. It starts silent, and leaves that stage in one of two ways.
//
// With a leader: the leader hears its report, wins a later term, commits in that
// term without it, and sends a Welcome. That commit dooms every candidacy and
// leadership that the replica's former self took part in.
//
// Without one: every member answers (see tally.go), and fewer than a quorum are known to have
// lost data. Each committed entry is then in the best log reported. The replica
// takes a term above all of theirs and helps to elect only a log as good as that.
//
// Either way it is proven once its disk holds a committed entry of the new term. A
// vote needs only the log. Reads wait until the state has applied that entry.
//
// A disk that was sealed at a clean stop has a quicker way; see seal.go. Any peer can overrule a proof; see odometer.go.
type stage uint8

const (
	silent     stage = iota // takes no part in Raft
	catchingUp              // takes entries, but does not vote
	electing                // takes entries, and votes for logs at or above the floor
	proven
)

const reportLifeTicks = 2 * electionTicks

// A recovery decides in which history the replica takes part, and how far its disk is trusted.
type recovery struct {
	*view
	node     actor
	keeper   *keeper
	odometer *odometer

	lineage
	stage      stage
	nonce      uint64 // names this start
	marking    bool   // the proof is on its way to the disk
	lost       bool
	forced     bool     // an operator chose this log, and it has not led since
	proofTerm  uint64   // a committed entry of this term or later is the proof
	proofAt    uint64   // the index of such an entry in the log, committed or not, or 0
	floor      Position // while electing
	seal       wal.Seal
	witnessed  bool // the witness vouches for the disk; if it is sealed, a keeper must still hear of this start first
	waiting    string
	readableAt uint64 // the state is too old to read until it has applied this index

	// If it has run ever since its log held only what it was founded with: see FoundByMajority.
	unbroken    bool
	excuseUntil int
	onHold      func() bool // see HoldFounding

	// If this replica started with a seal.
	startedAt time.Time
	voided    bool // a keeper has answered this start, so no later one can use the seal

	reports map[uint64]heardReport // answers to our nonce
	pleas   map[uint64]plea        // from peers that are silent
}

type heardReport struct {
	Report
	history wal.History
	at      int
}

// A plea is a silent peer's request to rejoin. It has the nonce of that peer's start, and our term when we first heard it.
type plea struct {
	nonce, term uint64
	heardAt     int
}

func (r *recovery) startRecovery(s wal.Standing) {
	r.Lineage, r.strangerAt = s.Lineage, -reportLifeTicks
	r.nonce, r.lost = r.rand.Uint64()|1, s.Lost
	r.seal, r.witnessed, r.unbroken = s.Seal, s.Proven, r.founding()
	if s.Seal.Keepers != 0 {
		r.startedAt = r.keeper.clock()
	}
	if s.Proven && s.Seal.Keepers == 0 {
		r.stage = proven
		return
	}
	r.log.Warn("not voting until this disk is proven current", "why", cmp.Or(s.Why, "its seal is unbroken"))
	// Asking costs the shard an election, which a full or failing disk would repeat at every start.
	r.waiting = "checking that the disk takes writes"
	if r.founding() && s.Token == 0 {
		s.Token = r.rand.Uint64() | 1
	}
	r.changing = true
	r.node.persist(DiskJob{
		change: func(log Log) error { return log.SetLineage(s.Lineage) },
		then: func() {
			r.Lineage, r.changing = s.Lineage, false
			r.waiting = "asking the other replicas"
		},
	})
}

// mayHear reports whether a Raft message is safe to act on at this stage.
func (r *recovery) mayHear(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate := Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
		return r.trusted() || (r.stage == electing && !candidate.Before(r.floor))
	case raftpb.MsgTimeoutNow:
		return r.mayLead()
	default:
		return r.stage != silent
	}
}

func (r *recovery) trusted() bool { return r.stage == proven && !r.awaitsComparison() }

// mayLead is false while the library would look for entries that a peer's snapshot has replaced. See MaySnapshot.
func (r *recovery) mayLead() bool {
	return !r.behindGap() && r.MaySnapshot(r.filledTo) && (r.trusted() || r.stage == electing && !r.last.Before(r.floor))
}

// Joined reports whether the Node takes part in Raft, and so could use a snapshot.
func (n *Node) Joined() bool { return n.recovery.joined() }

func (r *recovery) joined() bool { return r.stage != silent && !r.retired }

func (r *recovery) report(answers uint64, askedAt int) *Report {
	last := r.last
	if r.applied.Index >= r.commit && !r.members.votes(r.id) {
		last = r.applied // it could not be elected, so only the committed part of its log may set the floor
	}
	hopeful := r.marking || (r.seal.Keepers != 0 && r.now < r.timeout) // it may yet be proven without a new term
	return &Report{
		Nonce: r.nonce, Answers: answers, AskedAt: askedAt, Term: r.term, Last: last, Origin: r.Origin, Token: r.Token,
		Roster: r.members.at(r.commit), NextVoters: r.members.latest().In(roster.Voter),
		Silent: r.stage == silent && !hopeful, Proven: r.stage == proven, Lost: r.lost, Forced: r.forced, Leads: r.role == raft.StateLeader, Led: r.leader != 0,
	}
}

func (r *recovery) tickRecovery() {
	settled := r.trusted() && r.now-r.strangerAt >= reportLifeTicks
	if settled || r.changing || r.now%heartbeatTicks != 1 {
		return
	}
	for _, id := range r.members.others {
		r.node.send(id, Message{Report: r.report(0, r.now)})
	}
	r.weighReports()
}

func (r *recovery) hearReport(from uint64, history wal.History, report Report) {
	if report.Answers != 0 {
		if report.Answers == r.nonce && report.AskedAt >= r.reports[from].AskedAt {
			r.reports[from] = heardReport{report, history, r.now}
			r.weighReports()
		}
		return
	}
	answer := r.report(report.Nonce, report.AskedAt)
	answer.Kept = r.keeper.tokenFor(from, report.Nonce)
	r.node.send(from, Message{Report: answer})
	if !report.Silent || history != r.History {
		delete(r.pleas, from)
		return
	}
	p := r.pleas[from]
	if p.nonce != report.Nonce {
		p = plea{nonce: report.Nonce, term: r.term}
	}
	p.heardAt = r.now
	r.pleas[from] = p
	r.peers[from].heardAt = r.now - r.timeout // its former self is no part of our quorum
	if r.Serving() && p.term < r.term {
		r.node.send(from, Message{Welcome: &Welcome{Nonce: p.nonce, Term: r.term}})
	}
}

// renewTermForRecovery has the leader stand again if a silent peer needs a new term.
// The term also resets Raft's record of what that peer holds, which it never lowers.
func (r *recovery) renewTermForRecovery() {
	if !r.node.Accepting() || r.quorumSilence() >= 2*heartbeatTicks {
		return
	}
	for _, id := range r.members.others {
		if p, ok := r.pleas[id]; ok && p.term == r.term && r.now-p.heardAt <= heartbeatTicks {
			r.log.Info("standing for a new term", "term", r.term, "why", "a replica must rejoin", "replica", r.name(id))
			r.node.stepDown()
			r.node.stepLocal(raftpb.MsgTimeoutNow, 0)
			return
		}
	}
}

func (r *recovery) hearWelcome(from uint64, w Welcome) {
	if r.stage == silent && w.Nonce == r.nonce && !r.changing && !r.marking {
		r.stage, r.proofTerm, r.proofAt = catchingUp, w.Term, 0
		r.waitFor("catching up from " + r.name(from))
		r.node.raiseTerm(w.Term)
	}
}

// weighReports decides whether the shard can restart without a leader's welcome.
func (r *recovery) weighReports() {
	maps.DeleteFunc(r.reports, func(_ uint64, heard heardReport) bool { return r.now-heard.at > reportLifeTicks })
	if r.weighHistories(r.reports) || r.stage == proven || r.marking {
		return
	}
	if r.weighSeal(r.reports); r.marking {
		return
	}
	reports := map[uint64]Report{r.id: *r.report(0, r.now)}
	for id, heard := range r.reports {
		if reports[id] = heard.Report; heard.history != r.History { // what a stranger holds is of no use here
			reports[id] = Report{Nonce: heard.Nonce, Lost: true}
		}
	}
	t := tallyOf(reports, roster.IDs(r.members.listed))
	switch {
	case r.forced:
	case r.stage == catchingUp && r.leader != 0: // the leader's report may be queued behind its entries
		r.waitFor("catching up from " + r.name(r.leader))
	case t.leader != 0:
		if r.stage == silent {
			r.waitFor(fmt.Sprintf("waiting for the leader, %s, to commit in a new term", r.name(t.leader)))
		}
	case t.forced != nil:
		r.joinElection(t.forced.Last, t.term)
	case t.proven >= t.quorum && provenCanElect(reports):
		r.waitFor("waiting for the proven replicas to elect a leader")
	case t.lost >= t.quorum:
		r.waitFor(fmt.Sprintf("%d of %d replicas have lost data, so acknowledged writes may be gone", t.lost, len(t.voters)))
	case len(r.later(r.reports)) > 0:
		r.waitFor(fmt.Sprintf("the data of %s is from a later restore or recovery: move aside the directories of those that hold the wrong data", r.names(r.later(r.reports))))
	case len(t.absent) > 0 && !r.excuses(len(t.absent)+t.lost):
		r.waitForAbsent(t.absent)
	default:
		r.joinElection(t.best, t.term)
	}
}

// joinElection starts voting above term. If that has begun already, it only
// renews the floor: the best log may since have lost entries that it never synced.
func (r *recovery) joinElection(floor Position, term uint64) {
	r.floor = floor
	if r.stage != electing {
		r.stage, r.proofTerm, r.proofAt = electing, max(term, r.term)+1, 0
		r.node.raiseTerm(r.proofTerm)
	}
	r.waitFor("electing a leader with the most current log")
}

func (r *recovery) waitForAbsent(ids []uint64) {
	r.waitFor(fmt.Sprintf("waiting for %s, which may hold writes that this one lacks", r.names(ids)))
}

func (r *recovery) waitFor(what string) {
	if what != r.waiting {
		r.waiting = what
		r.log.Info("recovering", "state", what)
	}
}

// logReplaced notes that the log from an index on is being replaced, and now ends at n.last.
func (r *recovery) logReplaced(from uint64) {
	if r.proofAt == 0 || r.proofAt >= from {
		if r.proofAt = 0; r.last.Term >= r.proofTerm {
			r.proofAt = r.last.Index
		}
	}
}

// checkProof ends the recovery once the proof is committed. Call it only after the disk jobs for the
// whole log are queued, so that the job which marks the log proven runs after them.
func (r *recovery) checkProof() {
	if r.stage == silent || r.stage == proven || r.marking || r.proofAt == 0 || r.commit < r.proofAt || r.gap != nil {
		return
	}
	r.readableAt = max(r.readableAt, r.proofAt)
	r.prove("it holds an entry that was committed since it started")
}

// prove ends the recovery. Nobody hears of that until it is on disk. They might act on
// it, by promoting this replica or wiping the next, and a power cut then undo it.
func (r *recovery) prove(why string) {
	r.marking = true
	r.node.persist(DiskJob{change: Log.MarkProven, then: func() {
		r.stage, r.marking, r.lost, r.forced, r.waiting, r.seal = proven, false, false, false, "", wal.Seal{}
		clear(r.reports)
		r.log.Info("proven current; voting again", "term", r.term, "why", why)
	}})
}
