package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A leader compares its group's replicas in three steps. It logs a checkpoint, asks each replica
// for its hashes there, and logs a verdict if they differ or have ceased to. verdict.go has the judging.
//
// Invariant: a replica that has run a verdict which does not back it answers no router, and sends no snapshot or backup.
//
// The verdict is part of the replicated state. So it outlasts restarts, a replica that was away meets it before any
// later entry, and a new leader has run it before it serves. A suspended replica still votes, since its log has checksums
// and only its state is in doubt. If it wins an election it hands over to any that is backed. If none of those is up,
// it keeps Raft's leadership and serves nothing, because only a leader can log the verdict that ends the dispute.

const (
	checkEvery  = 30 * time.Minute // on average
	checkWithin = 5 * time.Minute
	// stepWithin is for an entry to run, or for a peer's admin port to answer.
	stepWithin = 10 * time.Second
	// The rest after a comparison doubles with each, since a difference that cannot be mended now would keep the shard hashing.
	firstRest = time.Second
	// A compaction that reaches some replicas before they hash, and others after, spoils a try. The pause doubles with each.
	checkTries, checkAgainAfter = 6, 100 * time.Millisecond
	// differenceShownFor lets a scrape see a difference that was soon mended.
	differenceShownFor = 2 * time.Minute
)

var (
	errOvertaken = errors.New("it has compacted past the checkpoint")
	errSuspended = errors.New("serves nothing, since the replicas differ and no majority backs this one: run `keyspace check`")
	errNotLeader = errors.New("this replica does not lead")
)

// A comparer is a replica's part in the comparisons of its group.
type comparer struct {
	*core
	digests chan toldDigest
	turn    sync.Mutex                       // the state keeps one checkpoint, so there is one comparison at a time
	unsent  atomic.Pointer[shardapi.Command] // for the leader's next entry

	teller         historyTeller // belongs to the caller of tellDigest
	histories      chan toldDigest
	historyInDoubt atomic.Bool // until a comparison has been made
}

// A difference is what a comparison found.
type difference struct {
	replicas []string
	at       time.Duration
}

func newComparer(c *core) *comparer {
	return &comparer{core: c, digests: make(chan toldDigest, len(c.self.Shard.Replicas)), histories: make(chan toldDigest, unjudgedHistories)}
}

// suspended reports whether this replica may not serve.
func (c *comparer) suspended() bool { return c.store.Load().Stats().Dispute.Suspends(c.self.RaftID) }

// loop has a leader compare the replicas from time to time, and sooner while any is in doubt.
func (c *comparer) loop() {
	nextRound := func() <-chan time.Time { return time.After(checkEvery/2 + rand.N(checkEvery)) }
	var restUntil time.Duration
	for due, rest := nextRound(), firstRest; ; {
		select {
		case <-c.ctx.Done():
			return
		case <-due:
			due, rest = nextRound(), firstRest
		case d := <-c.digests:
			if c.now() < restUntil || !c.doubts(d) {
				continue
			}
		}
		if !c.leading() {
			continue
		}
		began, historyWasInDoubt := c.now(), c.historyInDoubt.Swap(false)
		if _, err := c.check(c.ctx, ""); err != nil && c.ctx.Err() == nil {
			c.Log.Warn("could not compare the replicas", "error", err)
			c.historyInDoubt.CompareAndSwap(false, historyWasInDoubt)
		}
		if c.suspended() { // the shard serves nothing meanwhile
			rest = firstRest
		}
		rest = min(2*max(rest, c.now()-began), checkEvery)
		restUntil = c.now() + rest
	}
}

func (c *comparer) leading() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.role.serving
}

func (p *process) addCheckRoutes() {
	p.Admin.HandleFunc("POST /check", p.withCore(func(c *core, w http.ResponseWriter, r *http.Request) error {
		check, err := c.comparer.check(r.Context(), r.FormValue("trust"))
		if err != nil {
			return err
		}
		return json.NewEncoder(w).Encode(check)
	}))
	p.Admin.HandleFunc("POST /compared", p.verb(func(c *core, r *http.Request) error { return c.comparer.takeCompared(r) }))
	p.Admin.HandleFunc("POST /rebuild", p.verb(func(c *core, r *http.Request) error {
		checkpoint, err := strconv.ParseUint(r.FormValue("checkpoint"), 10, 64)
		if err != nil {
			return err
		}
		return c.comparer.rebuild(r.Context(), checkpoint)
	}))
}

func (c *comparer) check(ctx context.Context, trusted string) (*Check, error) {
	c.turn.Lock()
	defer c.turn.Unlock()
	ctx, cancel := context.WithTimeout(ctx, checkWithin)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	for try := range checkTries {
		applied, checkpoint := c.status().Applied, rand.Uint64()|1
		command := shardapi.Command{Op: shardapi.OpCheckpoint, Body: codec.AppendUint(nil, checkpoint)}
		if err := c.runInLog(ctx, command, func(s state.Stats) bool { return s.Checkpoint == checkpoint }); err != nil {
			return nil, err
		}
		check := c.hashAll(ctx, checkpoint)
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if !check.comparable() {
			pause.For(ctx, checkAgainAfter<<try)
			continue
		}
		if err := c.pronounce(ctx, check, trusted); err != nil {
			return nil, err
		}
		if len(check.Differing) == 0 && check.complete() {
			c.tellCopies(ctx, check, applied)
		}
		check.Rebuilding = c.rebuildOutvoted(ctx, check, checkpoint)
		return check, nil
	}
	return nil, errors.New("the shard kept compacting while its replicas were hashed")
}

// runInLog adds a command to this leader's next entry, and waits until the state shows that it has run.
func (c *comparer) runInLog(ctx context.Context, command shardapi.Command, ran func(state.Stats) bool) error {
	c.unsent.Store(&command)
	defer c.unsent.Store(nil)
	signal(c.proposer.wake)
	err := awaitStep(ctx, func() bool { return ran(c.store.Load().Stats()) || !c.leading() })
	if err == nil && !ran(c.store.Load().Stats()) {
		return errNotLeader
	}
	return err
}

// awaitStep waits for the effect of an entry.
func awaitStep(ctx context.Context, done func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, stepWithin)
	defer cancel()
	for !done() {
		if !pause.For(ctx, 2*time.Millisecond) {
			return errors.New("the group's entries are not being run: `keyspace status` says why")
		}
	}
	return nil
}

func (c *comparer) hashAll(ctx context.Context, checkpoint uint64) *Check {
	asked, voters := c.self.Shard.Members(), c.status().Voters
	check := &Check{Replicas: make([]Hash, len(asked)), asked: asked}
	var hashing sync.WaitGroup
	for i, r := range asked {
		hashing.Go(func() {
			h, err := c.askHashes(ctx, r, checkpoint)
			check.Replicas[i] = Hash{
				ID: r.ID, raftID: r.RaftID, learner: !slices.Contains(voters, r.RaftID),
				Sums: Sums{h.Revision, h.Keys, h.Leases}, compacted: h.Compacted,
			}
			if err != nil {
				check.Replicas[i].Problem, check.Replicas[i].overtaken = err.Error(), errors.Is(err, errOvertaken)
			} else {
				check.Replicas[i].Copied = c.mayBeCopy(ctx, r)
			}
		})
	}
	hashing.Wait()
	return check
}

// pronounce judges a check, and logs the verdict unless it stands already.
func (c *comparer) pronounce(ctx context.Context, check *Check, trusted string) error {
	stats := c.store.Load().Stats()
	verdict := check.judge(stats.Dispute, trusted)
	if verdict.Epoch = stats.Epoch; len(check.Differing) > 0 {
		c.lastDifference.Store(&difference{check.Differing, c.now()})
	}
	stands := func(s state.Stats) bool {
		return verdict.Disputed == (s.Dispute != nil) && (s.Dispute == nil || slices.Equal(s.Dispute.Backed, verdict.Backed))
	}
	switch {
	case stands(stats):
		return nil
	case verdict.Disputed:
		c.Log.Error("replicas differ", "differing", check.Differing, "undecided", check.Undecided, "hashes", check.Replicas, "trusted", trusted)
	default:
		c.Log.Info("the replicas are alike again")
	}
	return c.runInLog(ctx, shardapi.Command{Op: shardapi.OpVerdict, Body: verdict.Append(nil)}, stands)
}

// rebuildOutvoted returns the replica that has given up its data, if any.
func (c *comparer) rebuildOutvoted(ctx context.Context, check *Check, checkpoint uint64) string {
	var err error
	named := slices.DeleteFunc(slices.Clone(check.asked), func(r *topology.Replica) bool { return r.ID != check.outvoted(c.self.ID) })
	if len(named) != 1 { // one that is moving is left to a later comparison
		return ""
	}
	odd := named[0]
	if odd == c.self {
		err = c.rebuild(ctx, checkpoint)
	} else {
		err = c.ask(ctx, odd, http.MethodPost, fmt.Sprint("/rebuild?checkpoint=", checkpoint), nil)
	}
	if err != nil {
		c.Log.Warn("could not have a replica rebuilt", "replica", odd.ID, "error", err)
		return ""
	}
	return odd.ID
}

// rebuild sets this replica's data aside, if the comparison at a checkpoint is the last, and has backed others and not this one.
func (c *comparer) rebuild(ctx context.Context, checkpoint uint64) error {
	outvoted := func() bool {
		s := c.store.Load().Stats()
		return s.Checkpoint == checkpoint && s.Dispute.Suspends(c.self.RaftID) && len(s.Dispute.Backed) > 0
	}
	if checkpoint == 0 || awaitStep(ctx, outvoted) != nil {
		return errors.New("the log has no such verdict against this replica")
	}
	c.drive((*consensus.Node).Rebuild)
	return nil
}

// checkMaySend passes if a peer may copy this replica's snapshot. The log that is being replayed may hold a verdict.
func (c *comparer) checkMaySend() error {
	if err := awaitStep(c.ctx, func() bool { return c.status().Applied >= c.replayTo }); err != nil {
		return err
	}
	if c.suspended() {
		return errSuspended
	}
	return nil
}

// checkMayLead passes unless a replica is suspended, since the shard would stall until that one handed leadership back.
// One that has just been rebuilt lacks only a comparison, so it gets that now.
func (c *comparer) checkMayLead(ctx context.Context, id uint64) error {
	suspended := func() bool { return c.store.Load().Stats().Dispute.Suspends(id) }
	if !suspended() {
		return nil
	}
	if _, err := c.check(ctx, ""); suspended() {
		return errors.Join(errSuspended, err)
	}
	return nil
}

// describe adds to a replica's status.
func (c *comparer) describe(s *Status) {
	if d := c.lastDifference.Load(); d != nil && c.now()-d.at < differenceShownFor {
		s.Differing = d.replicas
	}
	if dispute := c.store.Load().Stats().Dispute; dispute != nil {
		s.Differing = nil
		for _, r := range c.self.Shard.Members() {
			if dispute.Suspends(r.RaftID) {
				s.Differing = append(s.Differing, r.ID)
			}
		}
	}
	if s.Copied = c.log.Standing().Copied != 0; c.suspended() && s.Role != RoleRecovering {
		s.Role, s.Waiting, s.Healthy = RoleFollower, errSuspended.Error(), false
	}
}

func (c *comparer) mayBeCopy(ctx context.Context, r *topology.Replica) bool {
	if r == c.self {
		return c.log.Standing().Copied != 0
	}
	ctx, cancel := context.WithTimeout(ctx, stepWithin)
	defer cancel()
	var s Status
	return c.ask(ctx, r, http.MethodGet, "/status", &s) != nil || s.Copied
}

// tellCopies gives them their votes back, after a check that found all alike and began when so much had been applied.
func (c *comparer) tellCopies(ctx context.Context, check *Check, applied uint64) {
	ctx, cancel := context.WithTimeout(ctx, stepWithin)
	defer cancel()
	for i, r := range check.asked {
		if !check.Replicas[i].Copied {
			continue
		}
		if err := c.ask(ctx, r, http.MethodPost, fmt.Sprint("/compared?applied=", applied), nil); err != nil {
			c.Log.Warn("could not tell a replica that it has been compared", "replica", r.ID, "error", err)
		}
	}
}

func (c *comparer) takeCompared(r *http.Request) error {
	applied, err := strconv.ParseUint(r.FormValue("applied"), 10, 64)
	if err != nil || c.log.Standing().Copied == 0 {
		return err
	}
	return c.log.MarkCompared(applied)
}

// askHashes asks a replica, this one included, as a router would.
func (c *comparer) askHashes(ctx context.Context, r *topology.Replica, checkpoint uint64) (none shardapi.Hashes, err error) {
	conn, hangUp, err := c.dial(ctx, r, link.Bulk)
	if err != nil {
		return none, err
	}
	defer hangUp()
	request := shardapi.ReadRequest{Op: shardapi.OpHashCheckpoint, Body: codec.AppendUint(nil, checkpoint)}
	for wait := time.Millisecond; wait < 2*time.Second; wait *= 2 {
		conn.Send(shardapi.FrameRead, request.Append)
		_, payload, err := conn.Receive()
		if err != nil {
			return none, err
		}
		answer, err := shardapi.ParseReadAnswer(payload)
		switch code := answer.Reply.Code; {
		case err != nil:
			return none, err
		case code == shardapi.OK:
			return shardapi.ParseHashes(answer.Reply.Body)
		case code == shardapi.Compacted:
			return none, errOvertaken
		case code != shardapi.Resend:
			return none, fmt.Errorf("it cannot hash its state: code %d", code)
		}
		pause.For(ctx, wait)
	}
	return none, errors.New("it is behind, or has yet to recover")
}
