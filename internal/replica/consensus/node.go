// Package consensus drives Raft for one replica, and adds what plain Raft
// lacks: it distrusts a restarted disk until that is proven (recovery.go), lets a follower leap over what it missed (gap.go), and
// replaces a leader that is alive but sick, stuck or badly placed (policy.go, stuck.go).
//
// A Node is a state machine with no goroutines, clock or I/O. Its owner calls
// Tick at a steady rate, feeds it messages and finished jobs, and carries out
// its Outputs. Time is counted in ticks, so a process that was paused does not
// blame its peers for the silence. The Raft library is never ticked: all timers
// are ours, and a seed replays them.
//
// A Node is not safe for concurrent use, and Outputs must not call back into it.
package consensus

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/roster"
)

// Timers, in ticks.
const (
	heartbeatTicks = 2
	electionTicks  = 12 // of silence, after which a leader or a quorum is taken to be gone; but see timeout.go
	hastyTicks     = 8  // the same, with Config.Hasty
)

const (
	maxMessageBytes  = 1 << 20
	maxApplyingBytes = 16 << 20
)

// ErrNotServing is returned by Propose on a Node that takes no proposals just now. Nothing was appended.
var ErrNotServing = errors.New("consensus: not serving as leader")

// Outputs carry out a Node's decisions. None of them may block.
type Outputs interface {
	// Send delivers m to a peer, or loses it.
	Send(to uint64, m Message)
	// SendSnapshot copies the newest snapshot to a peer, which stages it and steps m with that
	// snapshot's metadata. The owner then calls SnapshotSent.
	SendSnapshot(to uint64, m Message)
	// Persist queues a job for Write. The owner calls Persisted for each, in order.
	Persist(DiskJob)
	// Apply queues a job for the state. The owner calls Applied for each, in order.
	Apply(ApplyJob)
}

// Config describes a Node.
type Config struct {
	ID        uint64
	Members   []roster.Member        // as the cluster file lists them, this one too; their roles do not count
	Name      func(id uint64) string // what operators call a replica
	Log       Log
	Rand      *rand.Rand
	Logger    *slog.Logger
	Outputs   Outputs
	Placement Placement
	// Clock is read only to age seals, which must expire in a process that is paused too.
	Clock func() time.Time
	// Hasty gives up on a silent leader sooner.
	Hasty bool
	// Dozes lets a group that nobody uses slow down. See doze.go.
	Dozes bool
	// InflightBytes is the most that a leader sends a follower unacknowledged. When one returns from
	// an absence, that much is read from the log within one step, and queued ahead of any heartbeat.
	InflightBytes uint64
	// LeapBytes is the most that a quorum waits for a follower to catch up on. See gap.go.
	LeapBytes int64
}

// A Node is one replica's part in its shard's consensus. It drives the Raft library, keeps the view
// current, and tells its parts what has happened. A part reaches only what its own fields name.
type Node struct {
	*view
	storage   *storage
	out       Outputs
	changes   changes
	rolls     []roll
	deafUntil int  // see StandDown
	leaping   *gap // while the library takes a leap

	dozes, dozing bool
	rousedAt      int

	messageBytes uint64
	leapBytes    int64

	election election
	examiner examiner
	reach    reach
	policy   policy
	keeper   keeper
	odometer odometer
	recovery recovery
	sealing  sealing
	reads    reads
}

// An actor is what the parts may ask of their Node. Any call may change the view, and call the parts.
type actor interface {
	Accepting() bool
	send(to uint64, m Message)
	persist(DiskJob)
	flush()
	stepLocal(t raftpb.MessageType, term uint64)
	stepDown()
	raiseTerm(term uint64)
	leave(last func(Log) error)
}

func assemble(c Config) *Node {
	v := &view{id: c.ID, name: c.Name, rand: c.Rand, log: c.Logger, peers: map[uint64]*peer{}, minTimeout: electionTicks}
	if c.Hasty {
		v.minTimeout = hastyTicks
	}
	v.timeout, v.members = v.minTimeout, membership{self: c.ID, listed: c.Members}
	n := &Node{view: v, storage: &storage{Log: c.Log, applied: &v.applied}, out: c.Outputs, dozes: c.Dozes}
	n.messageBytes, n.leapBytes = min(maxMessageBytes, c.InflightBytes/4), c.LeapBytes
	n.keeper = keeper{view: v, kept: map[uint64]keptToken{}, clock: c.Clock}
	n.odometer = odometer{view: v, node: n}
	n.recovery = recovery{view: v, node: n, keeper: &n.keeper, odometer: &n.odometer, reports: map[uint64]heardReport{}, pleas: map[uint64]plea{}}
	n.sealing = sealing{view: v, node: n, keeper: &n.keeper, recovery: &n.recovery}
	n.election = election{view: v, node: n, mayStand: n.recovery.mayLead}
	n.reach = reach{view: v, node: n}
	n.examiner = examiner{view: v, reach: &n.reach, charts: map[uint64]*chart{}}
	n.policy = policy{view: v, node: n, reach: &n.reach, examiner: &n.examiner, Placement: c.Placement}
	n.reads = reads{view: v}
	return n
}

// New returns a Node for the log's content. If the log has a snapshot, the Node's first output is a job to restore it.
func New(c Config) (*Node, error) {
	hard, _, err := c.Log.InitialState()
	if err != nil {
		return nil, err
	}
	snapshot, err := c.Log.Snapshot()
	if err != nil {
		return nil, err
	}
	n := assemble(c)
	n.term, n.commit = hard.GetTerm(), hard.GetCommit()
	n.unsynced.handedOut = snapshot.GetMetadata().GetIndex()
	n.unsynced.released = n.unsynced.handedOut
	n.members.restore(snapshot.GetMetadata())
	if n.last.Index, err = c.Log.LastIndex(); err != nil {
		return nil, err
	}
	if n.last.Term, err = c.Log.Term(n.last.Index); err != nil {
		return nil, err
	}
	if g := c.Log.Gap(); g.After != 0 {
		if err := n.readChanges(n.unsynced.released, g.After); err != nil {
			return nil, err
		}
		if g.Roster != "" {
			n.members.leap(g.After, loggedRoster{mustParse([]byte(g.Roster)), g.Through})
		}
		n.gap = &gap{end: Position{Term: g.ThroughTerm, Index: g.Through}, received: g.After, stored: g.After, askAt: electionTicks}
		n.leaptTo, n.unsynced.released = g.Through, g.Through
	}
	if err := n.readChanges(n.unsynced.released, n.last.Index); err != nil {
		return nil, err
	}
	if err := n.odometer.startOdometer(c.Log.Standing().Mileages); err != nil {
		return nil, err
	}
	n.meetPeers()
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID: c.ID, Storage: n.storage, Applied: n.unsynced.released,
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: n.messageBytes, MaxCommittedSizePerReady: maxApplyingBytes,
		MaxInflightMsgs: 4096, MaxInflightBytes: c.InflightBytes,
		Logger: raftLogger{c.Logger},
	})
	if err != nil {
		return nil, err
	}
	if !raft.IsEmptySnap(snapshot) {
		n.apply(ApplyJob{Restore: true})
	}
	n.recovery.readableAt = n.commit
	n.recovery.startRecovery(c.Log.Standing())
	n.election.timers = timers{heardLeaderAt: -maxTimeoutTicks, campaignAt: 2*heartbeatTicks + n.rand.IntN(electionTicks)}
	return n, nil
}

// readChanges notes the changes of members among the log's entries (after, through].
func (n *Node) readChanges(after, through uint64) error {
	logged, err := changesIn(n.storage.Log, after+1, through+1)
	if len(logged) > 0 {
		n.members.appended(logged)
	}
	return err
}

// Tick advances the Node's timers.
func (n *Node) Tick() {
	if n.retired {
		return
	}
	n.now++
	n.closeRolls()
	n.election.fadeTimeout()
	n.recovery.tickRecovery()
	if n.role == raft.StateLeader {
		n.tickLeader()
	} else {
		n.election.tickFollower()
		n.tickGap()
	}
	if n.flush(); n.sealing.stopping() && !n.retired {
		n.sealing.tickStop()
	}
}

func (n *Node) tickLeader() {
	if !n.election.keepsQuorum() {
		return
	}
	if !n.dozing && n.mayDoze() {
		n.setDozing(true)
	} else if n.now%n.heartbeatEvery() == 0 {
		n.stepLocal(raftpb.MsgBeat, 0)
	}
	n.countHolders()
	n.offerLeaps()
	n.policy.tickPolicy()
	n.recovery.renewTermForRecovery()
	if n.role == raft.StateLeader {
		n.election.resignIfStuck()
	}
}

// leadershipChanged runs when the role, the term or the known leader has changed.
func (n *Node) leadershipChanged(newTerm bool) {
	n.reads.failReads()
	n.idle, n.dozing, n.rousedAt, n.changes = false, false, n.now, changes{}
	n.recovery.changedAt, n.election.headway = n.now, headway{at: n.now}
	n.policy.startPolicy()
	n.keeper.noteLeader()
	n.odometer.noteLeader()
	if newTerm {
		n.election.termBegan()
	}
	if n.leader != 0 {
		n.slowCircling()
	}
	switch {
	case n.role == raft.StateLeader:
		n.log.Info("elected leader", "term", n.term)
		n.election.won()
		n.electedAt, n.recovery.forced = n.now, false
		for _, p := range n.peers {
			p.heardAt, p.reaches = n.now, 0 // they get a full timeout to answer
		}
	case n.leader != 0:
		n.log.Info("following", "leader", n.name(n.leader), "term", n.term)
	}
}

// Step takes a message from a peer.
func (n *Node) Step(m Message) {
	from := n.peers[m.From]
	if from == nil || n.retired || m.Raft != nil && n.now < n.deafUntil {
		return
	}
	if m.History != n.History {
		if n.recovery.strangerAt = n.now; m.Report != nil {
			n.recovery.hearReport(m.From, m.History, *m.Report)
			n.flush()
		}
		return
	}
	if !n.recovery.weighMileages(m) {
		return
	}
	from.applied, from.proven, from.unreached, from.drowsy = m.Applied, m.Proven, m.Unreached, m.Drowsy
	from.held, from.behindGap, n.quorumHeld = m.Held, m.BehindGap, max(n.quorumHeld, m.QuorumHeld)
	from.diskTicks, from.applyTicks, from.lateness, from.distance = m.DiskTicks, m.ApplyTicks, m.Lateness, m.Distance
	from.slowness = m.Slowness
	n.learnCommit(Position{Term: m.AppliedTerm, Index: m.Applied})
	switch {
	case m.Raft.GetType() == raftpb.MsgSnap:
		if m.Raft.GetFrom() != nobody {
			n.stepRaft(from, m.Raft, m.Idle)
		}
		n.hearSnapshot(m.Raft.GetSnapshot().GetMetadata())
	case m.Raft != nil:
		n.stepRaft(from, m.Raft, m.Idle)
	case m.Report != nil:
		n.recovery.hearReport(m.From, m.History, *m.Report)
	case m.Welcome != nil:
		n.recovery.hearWelcome(m.From, *m.Welcome)
	case m.Seal != nil:
		n.sealing.hearSealRequest(m.From, *m.Seal)
	case m.Leap != nil:
		n.hearLeap(m.From, *m.Leap)
	case m.Missed != nil:
		n.hearMissed(m.From, *m.Missed)
	case m.Tail != nil:
		n.hearTail(m.Tail)
	case len(m.Fill) > 0:
		n.hearFill(m.Fill)
	case m.Resigned != 0 && m.Resigned == n.term:
		n.election.leaderResigned(m.From)
	case m.Roll != 0:
		n.answerRoll(m.From, m.Roll)
	case m.Present != 0:
		n.hearPresent(m.From, m.Present)
	}
	n.flush()
}

func (n *Node) stepRaft(from *peer, m *raftpb.Message, idle bool) {
	if !n.recovery.mayHear(m) {
		return
	}
	from.heardAt = n.heardNow()
	switch t := m.GetType(); {
	case t == raftpb.MsgPreVote:
		n.election.forgetSilentLeader(n.timeout * 2 / 3) // replicas' ticks differ in phase and rate
		n.election.adjustTurn(m)
		n.passTail(m)
	case t == raftpb.MsgPreVoteResp && !m.GetReject() && n.election.withdrawn:
		return
	case n.repeatsAProbe(from, m), n.putsOffCatchingUp(from, m), n.repeatsARejection(from, m):
		return
	}
	admit(n.id, m.GetSnapshot().GetMetadata())
	n.stepLibrary(m)
	n.flush()
	if m.GetFrom() == n.leader && m.GetTerm() == n.term && isFromLeader(m) {
		n.idle, n.dozing = idle, from.drowsy
		n.election.heardLeader()
	}
}

func isFromLeader(m *raftpb.Message) bool {
	t := m.GetType()
	return t == raftpb.MsgApp || t == raftpb.MsgHeartbeat || t == raftpb.MsgSnap
}

// stepLocal gives Raft a message that it would otherwise make for itself when ticked.
func (n *Node) stepLocal(t raftpb.MessageType, term uint64) {
	n.stepLibrary(&raftpb.Message{Type: t.Enum(), From: new(raft.LocalAppendThread), Term: &term})
	n.flush()
}

// raiseTerm makes the Node a follower in term, if that is ahead of its own.
func (n *Node) raiseTerm(term uint64) {
	if term > n.term {
		n.stepLocal(raftpb.MsgHeartbeatResp, term)
	}
}

// stepDown makes the leader a follower in its own term.
func (n *Node) stepDown() {
	// The first check marks every follower inactive, and the second acts on that.
	n.stepLocal(raftpb.MsgCheckQuorum, 0)
	n.stepLocal(raftpb.MsgCheckQuorum, 0)
	if n.role == raft.StateLeader { // the only voter is its own quorum
		n.raiseTerm(n.term + 1)
	}
}

// leave ends the Node's part in Raft. The last job follows all that it may have acknowledged.
func (n *Node) leave(last func(Log) error) {
	n.reads.failReads()
	n.retired, n.role, n.leader = true, raft.StateFollower, 0
	n.closeRolls()
	n.persist(DiskJob{change: last})
}

// Accepting reports whether Propose would succeed. It differs from Serving during
// a handover or a change of members.
func (n *Node) Accepting() bool {
	return n.Serving() && n.policy.handoverTo == 0 && !n.changingMembers()
}

// Propose appends an entry and returns its index. The entry is applied at that
// index or, once the Node has stopped Serving in this term, perhaps never.
func (n *Node) Propose(data []byte) (uint64, error) {
	if !n.Accepting() || n.raft.Propose(data) != nil {
		return 0, ErrNotServing
	}
	n.flush()
	return n.last.Index, nil
}

// PeerLost tells the Node that a connection from a peer has ended, as it does at once when the peer's process dies.
func (n *Node) PeerLost(id uint64) {
	if n.retired {
		return
	}
	n.rousedAt = n.now
	n.raft.ReportUnreachable(id)
	n.election.leaderGone(id, "its connection closed")
	n.flush()
}

// SnapshotSent ends what Outputs.SendSnapshot began.
func (n *Node) SnapshotSent(to uint64, ok bool) {
	status := raft.SnapshotFinish
	if !ok {
		status = raft.SnapshotFailure
	}
	n.peers[to].snapshotsUnderWay--
	n.raft.ReportSnapshot(to, status)
	n.flush()
}

// flush hands out all that Raft has ready.
func (n *Node) flush() {
	for !n.retired && n.raft.HasReady() {
		ready := n.raft.Ready()
		role, term, leader := n.role, n.term, n.leader
		if !raft.IsEmptyHardState(ready.HardState) {
			n.term, n.commit = ready.GetTerm(), ready.GetCommit()
		}
		if ready.SoftState != nil {
			n.role, n.leader = ready.RaftState, ready.Lead
		}
		if role != n.role || term != n.term || leader != n.leader {
			n.leadershipChanged(term != n.term)
		}
		for _, m := range ready.Messages {
			n.dispatch(m)
		}
		for _, answer := range ready.ReadStates {
			n.reads.quorumAnswered(answer.RequestCtx)
		}
		n.applyUnsynced()
		n.recovery.checkProof()
		if err := n.storage.failed; err != nil && !n.retired {
			n.leave(func(Log) error { return err })
		}
	}
	if !n.retired && !n.recovery.changing {
		n.odometer.saveStarts()
	}
	n.fillGap()
	n.wakeIfNeeded()
}

func (n *Node) dispatch(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgStorageAppend:
		if meta := m.GetSnapshot().GetMetadata(); meta.GetIndex() != 0 && n.leaping != nil {
			m.Snapshot = nil
			n.openGap(n.leaping)
		} else if meta.GetIndex() != 0 {
			n.last = Position{Term: meta.GetTerm(), Index: meta.GetIndex()}
			n.members.restore(meta)
			n.recovery.logReplaced(0)
			n.meetPeers()
			n.keeper.dropTokens()
			n.unsynced = unsynced{handedOut: meta.GetIndex(), released: n.unsynced.released}
			n.closeGap()
		}
		if entries := m.GetEntries(); len(entries) > 0 {
			n.last = positionOf(entries[len(entries)-1])
			n.recovery.logReplaced(entries[0].GetIndex())
			n.unsynced.add(entries)
			if n.members.appended(entries) {
				n.meetPeers()
				n.keeper.dropTokens()
			}
		}
		n.persist(DiskJob{append: m, then: n.odometer.countWrite(m, n.keeper.ledTerm)})
	case raftpb.MsgStorageApply:
		if n.gap != nil {
			n.gap.withheld, n.unsynced.released = append(n.gap.withheld, m), lastIndexIn(m)
			return
		}
		entries, changes := splitChanges(n.unsynced.notHandedOut(m.GetEntries()))
		n.apply(ApplyJob{Entries: entries, changes: changes, responses: m.GetResponses()})
	case raftpb.MsgSnap:
		n.sendSnapshot(m)
	default:
		n.send(m.GetTo(), Message{Raft: m})
	}
}

func (n *Node) sendSnapshot(m *raftpb.Message) {
	n.peers[m.GetTo()].snapshotsUnderWay++
	n.out.SendSnapshot(m.GetTo(), n.sign(Message{Raft: m}))
}

func (n *Node) send(to uint64, m Message) { n.out.Send(to, n.sign(m)) }

func (n *Node) sign(m Message) Message {
	m.From, m.History, m.Applied, m.Proven = n.id, n.History, n.applied.Index, n.recovery.stage == proven
	m.AppliedTerm, m.Lateness, m.Distance = n.applied.Term, n.examiner.lateness, n.examiner.distance
	if n.role == raft.StateFollower {
		m.Slowness = n.examiner.slowness
	}
	m.DiskTicks, m.ApplyTicks, m.Unreached = n.health.disk.age(n.now), n.health.apply.age(n.now), n.reach.unreached()
	m.Held, m.QuorumHeld, m.BehindGap, m.Mileages = n.held(), n.quorumHeld, n.behindGap(), n.odometer.told
	m.Idle, m.Drowsy = n.idle && n.role == raft.StateLeader, n.dozing || n.role != raft.StateLeader && n.drowsy()
	return m
}
