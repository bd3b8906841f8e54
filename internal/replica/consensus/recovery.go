package consensus

import (
	"cmp"
	"fmt"
	"maps"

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
// A disk that was sealed at a clean stop has a quicker way; see seal.go.
type stage uint8

const (
	silent     stage = iota // takes no part in Raft
	catchingUp              // takes entries, but does not vote
	electing                // takes entries, and votes for logs at or above the floor
	proven
)

const reportLifeTicks = 2 * electionTicks

type recovery struct {
	stage     stage
	nonce     uint64 // names this start
	marking   bool   // the proof is on its way to the disk
	lost      bool
	forced    bool     // an operator chose this log, and it has not led since
	term      uint64   // a committed entry of this term or later is the proof
	proofAt   uint64   // the index of such an entry in the log, committed or not, or 0
	floor     Position // while electing
	seal      wal.Seal
	witnessed bool // the witness vouches for the disk; if it is sealed, a keeper must still hear of this start first
	waiting   string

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

func (n *Node) startRecovery(s wal.Standing) {
	n.Lineage, n.strangerAt = s.Lineage, -reportLifeTicks
	n.recovery = recovery{nonce: n.rand.Uint64() | 1, lost: s.Lost, reports: map[uint64]heardReport{}, pleas: map[uint64]plea{}}
	n.recovery.seal, n.recovery.witnessed = s.Seal, s.Proven
	if s.Seal.Keepers != 0 {
		n.sealing.startedAt = n.sealing.clock()
	}
	if s.Proven && s.Seal.Keepers == 0 {
		n.recovery.stage = proven
		return
	}
	n.log.Warn("not voting until this disk is proven current", "why", cmp.Or(s.Why, "its seal is unbroken"))
	// Asking costs the shard an election, which a full or failing disk would repeat at every start.
	n.recovery.waiting = "checking that the disk takes writes"
	if n.founding() && s.Token == 0 {
		s.Token = n.rand.Uint64() | 1
	}
	n.changing = true
	n.persist(DiskJob{
		change: func(log Log) error { return log.SetLineage(s.Lineage) },
		then: func() {
			n.Lineage, n.changing = s.Lineage, false
			n.recovery.waiting = "asking the other replicas"
		},
	})
}

// mayHear reports whether a Raft message is safe to act on at this stage.
func (n *Node) mayHear(m *raftpb.Message) bool {
	r := &n.recovery
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate := Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
		return r.stage == proven || (r.stage == electing && !candidate.Before(r.floor))
	case raftpb.MsgTimeoutNow:
		return n.mayLead()
	default:
		return r.stage != silent
	}
}

func (n *Node) mayLead() bool {
	r := &n.recovery
	return r.stage == proven || (r.stage == electing && !n.last.Before(r.floor))
}

// Joined reports whether the Node takes part in Raft, and so could use a snapshot.
func (n *Node) Joined() bool { return n.recovery.stage != silent && !n.retired }

func (n *Node) report(answers uint64, askedAt int) *Report {
	r, last := &n.recovery, n.last
	if n.applied.Index >= n.commit && !n.members.votes(n.id) {
		last = n.applied // it could not be elected, so only the committed part of its log may set the floor
	}
	hopeful := r.marking || (r.seal.Keepers != 0 && n.now < n.timeout) // it may yet be proven without a new term
	return &Report{
		Nonce: r.nonce, Answers: answers, AskedAt: askedAt, Term: n.term, Last: last, Origin: n.Origin, Token: n.Token,
		Roster: n.members.at(n.commit), NextVoters: n.members.latest().In(roster.Voter),
		Silent: r.stage == silent && !hopeful, Proven: r.stage == proven, Lost: r.lost, Forced: r.forced, Leads: n.role == raft.StateLeader, Led: n.leader != 0,
	}
}

func (n *Node) tickRecovery() {
	settled := n.recovery.stage == proven && n.now-n.strangerAt >= reportLifeTicks
	if settled || n.changing || n.now%heartbeatTicks != 1 {
		return
	}
	for _, id := range n.members.others {
		n.send(id, Message{Report: n.report(0, n.now)})
	}
	n.weighReports()
}

func (n *Node) hearReport(from uint64, history wal.History, report Report) {
	r := &n.recovery
	if report.Answers != 0 {
		if report.Answers == r.nonce && report.AskedAt >= r.reports[from].AskedAt {
			r.reports[from] = heardReport{report, history, n.now}
			n.weighReports()
		}
		return
	}
	answer := n.report(report.Nonce, report.AskedAt)
	answer.Kept = n.tokenFor(from, report.Nonce)
	n.send(from, Message{Report: answer})
	if !report.Silent || history != n.History {
		delete(r.pleas, from)
		return
	}
	p := r.pleas[from]
	if p.nonce != report.Nonce {
		p = plea{nonce: report.Nonce, term: n.term}
	}
	p.heardAt = n.now
	r.pleas[from] = p
	n.peers[from].heardAt = n.now - n.timeout // its former self is no part of our quorum
	if n.Serving() && p.term < n.term {
		n.send(from, Message{Welcome: &Welcome{Nonce: p.nonce, Term: n.term}})
	}
}

// renewTermForRecovery has the leader stand again if a silent peer needs a new term.
// The term also resets Raft's record of what that peer holds, which it never lowers.
func (n *Node) renewTermForRecovery() {
	if !n.Accepting() || n.quorumSilence() >= 2*heartbeatTicks {
		return
	}
	for _, id := range n.members.others {
		if p, ok := n.recovery.pleas[id]; ok && p.term == n.term && n.now-p.heardAt <= heartbeatTicks {
			n.log.Info("standing for a new term", "term", n.term, "why", "a replica must rejoin", "replica", n.name(id))
			n.stepDown()
			n.stepLocal(raftpb.MsgTimeoutNow, 0)
			return
		}
	}
}

func (n *Node) hearWelcome(from uint64, w Welcome) {
	if r := &n.recovery; r.stage == silent && w.Nonce == r.nonce && !n.changing && !r.marking {
		r.stage, r.term, r.proofAt = catchingUp, w.Term, 0
		n.waitFor("catching up from " + n.name(from))
		n.raiseTerm(w.Term)
	}
}

// weighReports decides whether the shard can restart without a leader's welcome.
func (n *Node) weighReports() {
	r := &n.recovery
	maps.DeleteFunc(r.reports, func(_ uint64, heard heardReport) bool { return n.now-heard.at > reportLifeTicks })
	if n.weighHistories(r.reports) || r.stage == proven || r.marking {
		return
	}
	if n.weighSeal(r.reports); r.marking {
		return
	}
	reports := map[uint64]Report{n.id: *n.report(0, n.now)}
	for id, heard := range r.reports {
		if reports[id] = heard.Report; heard.history != n.History { // what a stranger holds is of no use here
			reports[id] = Report{Nonce: heard.Nonce, Lost: true}
		}
	}
	t := tallyOf(reports, roster.IDs(n.members.listed))
	switch {
	case r.forced:
	case r.stage == catchingUp && n.leader != 0: // the leader's report may be queued behind its entries
		n.waitFor("catching up from " + n.name(n.leader))
	case t.leader != 0:
		if r.stage == silent {
			n.waitFor(fmt.Sprintf("waiting for the leader, %s, to commit in a new term", n.name(t.leader)))
		}
	case t.forced != nil:
		n.joinElection(t.forced.Last, t.term)
	case t.proven >= t.quorum && provenCanElect(reports):
		n.waitFor("waiting for the proven replicas to elect a leader")
	case t.lost >= t.quorum:
		n.waitFor(fmt.Sprintf("%d of %d replicas have lost data, so acknowledged writes may be gone", t.lost, len(t.voters)))
	case len(n.later(r.reports)) > 0:
		n.waitFor(fmt.Sprintf("the data of %s is from a later restore or recovery: move aside the directories of those that hold the wrong data", n.names(n.later(r.reports))))
	case len(t.absent) > 0:
		n.waitForAbsent(t.absent)
	default:
		n.joinElection(t.best, t.term)
	}
}

// joinElection starts voting above term. If that has begun already, it only
// renews the floor: the best log may since have lost entries that it never synced.
func (n *Node) joinElection(floor Position, term uint64) {
	r := &n.recovery
	r.floor = floor
	if r.stage != electing {
		r.stage, r.term, r.proofAt = electing, max(term, n.term)+1, 0
		n.raiseTerm(r.term)
	}
	n.waitFor("electing a leader with the most current log")
}

func (n *Node) waitForAbsent(ids []uint64) {
	n.waitFor(fmt.Sprintf("waiting for %s, which may hold writes that this one lacks", n.names(ids)))
}

func (n *Node) waitFor(what string) {
	if what != n.recovery.waiting {
		n.recovery.waiting = what
		n.log.Info("recovering", "state", what)
	}
}

// logReplaced notes that the log from an index on is being replaced, and now ends at n.last.
func (n *Node) logReplaced(from uint64) {
	if r := &n.recovery; r.proofAt == 0 || r.proofAt >= from {
		if r.proofAt = 0; n.last.Term >= r.term {
			r.proofAt = n.last.Index
		}
	}
}

// checkProof ends the recovery once the proof is committed. Call it only after the disk jobs for the
// whole log are queued, so that the job which marks the log proven runs after them.
func (n *Node) checkProof() {
	r := &n.recovery
	if r.stage == silent || r.stage == proven || r.marking || r.proofAt == 0 || n.commit < r.proofAt {
		return
	}
	n.health.readableAt = max(n.health.readableAt, r.proofAt)
	n.prove("it holds an entry that was committed since it started")
}

// prove ends the recovery. Nobody hears of that until it is on disk. They might act on
// it, by promoting this replica or wiping the next, and a power cut then undo it.
func (n *Node) prove(why string) {
	r := &n.recovery
	r.marking = true
	n.persist(DiskJob{change: Log.MarkProven, then: func() {
		r.stage, r.marking, r.lost, r.forced, r.waiting, r.seal = proven, false, false, false, "", wal.Seal{}
		clear(r.reports)
		n.log.Info("proven current; voting again", "term", n.term, "why", why)
	}})
}
