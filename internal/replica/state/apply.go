package state

import (
	"errors"
	"time"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// ErrClosed is returned for work on a store after Close.
var ErrClosed = errors.New("store is closed")

const (
	// The writer lets readers in after this many commands or bytes of replies.
	stepCommands   = 256
	stepReplyBytes = 1 << 20

	// Each entry may expire this many keys and spend as many microseconds on
	// freeing memory, plus a share for each of its commands, so that both keep up with any load.
	choresPerEntry   = 512
	choresPerCommand = 2
)

// writer is the memory that Apply reuses.
type writer struct {
	decoded  DecodedEntry
	entry    *DecodedEntry
	run      execution
	requests [mvcc.AheadKeys]etcdwire.Request
	parsed   [mvcc.AheadKeys]*etcdwire.Request // nil for a command that is no valid key-value write
	replies  []pendingReply

	reclaimOwed int   // the budget of the entries that have put it off
	written     int64 // db.Written at the last reclaim
}

// A pendingReply's body ends at this offset of the execution's output.
type pendingReply struct {
	code     shardapi.Code
	revision int64
	bodyEnd  int
	work     int
}

// Apply runs an entry's commands, and then a bounded step of expiry and of
// freeing memory. Unless answer is nil, it is called for each command in turn,
// once reads see its effect and with no lock held; the reply's body is valid
// only during the call. An entry that cannot be decoded changes nothing.
func (s *Store) Apply(entry []byte, answer func(i int, r shardapi.Reply)) error {
	if err := s.writer.decoded.Decode(entry); err != nil {
		return err
	}
	return s.ApplyDecoded(&s.writer.decoded, answer)
}

// ApplyDecoded is Apply for an entry that has been decoded already.
func (s *Store) ApplyDecoded(entry *DecodedEntry, answer func(i int, r shardapi.Reply)) error {
	w, commands := &s.writer, entry.commands
	w.entry = entry
	for i := -fetchLead; i < mvcc.AheadKeys; i++ {
		entry.fetch(i)
	}
	for done := 0; done < len(commands); done += len(w.replies) {
		if !s.write(func() { s.runStep(done, answer == nil) }) {
			return ErrClosed
		}
		for i, start := 0, 0; answer != nil && i < len(w.replies); i++ {
			r := w.replies[i]
			answer(done+i, shardapi.Reply{Code: r.code, Revision: r.revision, Work: r.work, Body: w.run.out[start:r.bodyEnd:r.bodyEnd]})
			start = r.bodyEnd
		}
	}
	if cap(w.run.out) > 4*stepReplyBytes {
		w.run.out = nil
	}
	if !s.write(func() { s.doChores(len(commands)) }) {
		return ErrClosed
	}
	return nil
}

// write runs change under the lock at the entry's time, unless the store is closed.
func (s *Store) write(change func()) bool {
	return s.change(func() {
		s.clock, s.version = max(s.clock, s.writer.entry.clock), max(s.version, s.writer.entry.version)
		s.moves.changeFences(func() { s.moves.guard.lapse(s.clock) })
		change()
	}) == nil
}

// change runs do under the lock, and publishes the result.
func (s *Store) change(do func()) error {
	s.mu.Lock()
	if s.closed {
		s.mu.Unlock()
		return ErrClosed
	}
	do()
	s.freezeLocked()
	stats := s.statsLocked()
	s.mu.Unlock()
	s.publish(stats)
	return nil
}

func (s *Store) runStep(first int, quiet bool) {
	w := &s.writer
	commands := w.entry.commands[first:]
	x := &w.run
	x.reset(s, x.out)
	x.quiet, x.limits = quiet, w.entry.limits
	w.replies = w.replies[:0]
	for i := 0; i < min(len(commands), stepCommands) && len(x.out) < stepReplyBytes; i++ {
		inGroup := i % mvcc.AheadKeys
		if inGroup == 0 {
			s.parseAhead(first + i)
		}
		w.entry.fetch(first + i + mvcc.AheadKeys)
		x.request = w.parsed[inGroup]
		s.db.Expect(inGroup)
		start, written := len(x.out), s.db.Written()
		o := s.runOnce(&commands[i])
		if x.damaged {
			o.code, x.damaged = shardapi.Unknown, false // its reply would lack a value
		}
		w.replies = append(w.replies, pendingReply{o.code, o.revision, len(x.out), x.takeWork(len(x.out)-start, s.db.Written()-written)})
	}
}

// parseAhead parses the group of commands that begins with this one, and finds the first key of each.
func (s *Store) parseAhead(first int) {
	w := &s.writer
	var keys [mvcc.AheadKeys][]byte
	n := min(len(keys), len(w.entry.commands)-first)
	for i := range n {
		r := w.entry.request(first+i, &w.requests[i])
		if r != nil && r.HasGuards && s.version < version.Guards {
			r = nil
		}
		if w.parsed[i] = r; r != nil {
			keys[i] = r.Ops[0].Key
			if len(r.Compares) > 0 {
				keys[i] = r.Compares[0].Key
			}
		}
	}
	s.db.SeekAhead(keys[:n])
}

// memorySettleTime is how long spare memory is kept in case it is needed again.
const memorySettleTime = 30 * time.Second

func (s *Store) doChores(commands int) {
	budget := choresPerEntry + choresPerCommand*commands
	s.ordering.announceTerm()
	expiring := !s.ordering.leasesWait() && !s.moves.guard.frozen() && !s.moves.guard.Advisories.Has(shardapi.CorruptAlarm)
	if expiring {
		s.leases.expire(budget)
	}
	s.leases.ageIntents()
	s.leases.former.forgetEnded(s.clock)
	s.sessions.forgetIdle(s.clock)
	s.comparison.forgetCheckpoint(s.clock)
	s.kept = s.timeline.settle(s.clock, s.kept, &s.sessions)
	if s.clock-s.memorySettled >= memorySettleTime {
		s.memorySettled = s.clock
		s.db.Settle()
		s.dictionaries.dropUnused()
	}
	dropping, unfinished := s.ordering.dropOwnKeys(), s.reclaim(budget, commands > 0)
	s.behind.Store(dropping || unfinished || expiring && s.leases.anyDue(s.clock))
}

// An outcome is what a session remembers of a command. With the command itself
// and history, it is enough to rebuild the reply.
type outcome struct {
	code     shardapi.Code
	revision int64 // the store's, afterwards
	detail   int64 // its meaning depends on the operation
}

// runOnce runs a command unless its session has run it before, and appends its reply's body to the output.
func (s *Store) runOnce(c *shardapi.Command) outcome {
	if c.Session == 0 {
		return s.run(c)
	}
	if c.Op == shardapi.OpOpenSession {
		s.sessions.open(c.Session, s.clock).raiseFloor(c)
		return outcome{revision: s.revision}
	}
	if s.standing == mirrors && c.Op != shardapi.OpMirror { // which its session must not remember
		return outcome{code: shardapi.Resend}
	}
	session := s.sessions.use(c.Session, s.clock)
	if session == nil {
		return outcome{code: shardapi.NoSession, revision: s.revision}
	}
	if session.raiseFloor(c); c.Seq < session.floor {
		return outcome{code: shardapi.Unknown, revision: s.revision}
	}
	at, ran := session.find(c.Seq)
	if ran {
		return s.rebuild(c, session.outcomes[at].outcome)
	}
	o := s.run(c)
	session.remember(at, c.Seq, o)
	return o
}

func isKeyValueWrite(op shardapi.Op) bool {
	return op == shardapi.OpPut || op == shardapi.OpDeleteRange || op == shardapi.OpTxn
}

func (s *Store) run(c *shardapi.Command) (o outcome) {
	if code := s.refusalOfWrite(c); code != shardapi.OK {
		return outcome{code: code, revision: s.revision}
	}
	if c.Unaffordable {
		return outcome{code: shardapi.OverBudget, revision: s.revision}
	}
	if code := s.moves.guard.alarmAgainst(c, s.writer.run.request); code != shardapi.OK {
		return outcome{code: code, revision: s.revision}
	}
	if s.ordering.ledgers != nil && c.Op != shardapi.OpNewEpoch {
		s.ordering.announceTerm()
	}
	switch c.Op {
	case shardapi.OpAdvise:
		o.code = s.moves.advise(c.Body)
	case shardapi.OpCheckpoint, shardapi.OpVerdict:
		o.code = s.comparison.run(c, s.position, &s.leases)
	case shardapi.OpReport:
		o.code = s.ordering.takeReport(c.Body)
	case shardapi.OpPlanEdition:
		o.code = s.ordering.planEdition(c.Body)
	case shardapi.OpNoteMirror:
		o.code = s.ordering.noteMirror(c.Body)
	case shardapi.OpMirror:
		o.code = s.takeMirrorStep(c.Body)
	case shardapi.OpRaiseFloor:
		o.code = s.ordering.raiseFloor(c.Body)
	case shardapi.OpExclude:
		o.code, o.detail = s.ordering.exclude(c.Body)
	case shardapi.OpDeleteAcross:
		o.code = s.ordering.deleteAcross(c.Body)
	case shardapi.OpPut, shardapi.OpDeleteRange, shardapi.OpTxn:
		if o.code, o.detail = s.writer.run.write(c.Session); o.code == shardapi.OK && shardapi.HoldsHistory(c.Session) {
			o.detail |= s.writer.run.needs()
		}
	case shardapi.OpCompact:
		o.code = s.compact(c.Body)
	case shardapi.OpCompactByAge:
		o.code = s.compactByAge(c.Body)
	case shardapi.OpRevisionOfAge:
		o.code, o.detail = s.revisionOfAge(c.Body)
	case shardapi.OpNewEpoch:
		o.code = s.newEpoch(c.Body)
	case shardapi.OpPassRevision:
		o.code = s.passRevision(c.Body)
	case shardapi.OpFence:
		o.code = s.moves.fence(c.Body)
	case shardapi.OpAddDictionary:
		o.code = s.dictionaries.add(c.Body)
	case shardapi.OpSweep:
		o.code = beginSweep(s, c.Body)
	case shardapi.OpOwn:
		o.code = s.moves.own(c.Body)
	case shardapi.OpDiscard:
		o.code = s.moves.discard(c.Body)
	case shardapi.OpStep:
		o.code = s.moves.step(c.Body)
	case shardapi.OpBeginLoad:
		o.code = s.moves.beginLoad(string(c.Body))
	case shardapi.OpLoad:
		o.code = s.moves.load(c.Body)
	case shardapi.OpEndLoad:
		o.code = s.moves.endLoad(c.Body)
	default:
		o.code, o.detail = s.leases.run(c)
	}
	o.revision = s.revision
	s.appendPlainBody(c, o)
	return o
}

// rebuild appends the body that a command's first run had, or gives up if history no longer tells.
func (s *Store) rebuild(c *shardapi.Command, o outcome) outcome {
	x := &s.writer.run
	if !x.quiet && o.code == shardapi.OK && isKeyValueWrite(c.Op) && !x.replay(o) {
		return outcome{code: shardapi.Unknown, revision: s.revision}
	}
	s.appendPlainBody(c, o)
	return o
}

// appendPlainBody appends the body of any reply that needs no history.
func (s *Store) appendPlainBody(c *shardapi.Command, o outcome) {
	x := &s.writer.run
	switch o.code {
	case shardapi.Compacted:
		x.out = codec.AppendInt(x.out, max(s.compacted, 0))
	case shardapi.StripeReports:
		x.out = codec.AppendInt(x.out, o.detail)
	case shardapi.OK:
		if x.out = s.leases.appendReply(x.out, c, o.detail); c.Op == shardapi.OpReport && !x.quiet {
			x.appendDirectives(c.Body)
		}
	}
}

// An epoch begins at revision epoch<<epochShift, whatever state it begins from,
// so it is past every revision of any earlier epoch that has issued fewer than
// 1<<epochShift for each unit by which the two differ. With Unix seconds for
// epochs, that is a billion writes a second.
const (
	epochShift       = shardapi.EpochShift
	maxEpoch         = 1 << 32
	maxStartRevision = maxEpoch << epochShift // of an epoch or a load
	maxRevision      = 3 << 61                // beyond any that epochs and writes can reach
)

func (s *Store) newEpoch(body []byte) shardapi.Code {
	r := codec.NewReader(body)
	epoch := r.Uint()
	recovered, sure := r.Len() > 0 && r.Bool(), s.revision
	if r.Len() > 0 {
		sure = r.Int()
	}
	if r.Err() != nil || epoch > maxEpoch {
		return shardapi.Malformed
	}
	if epoch > s.epoch && s.stripe == nil { // a stripe's begins in Hold
		s.ordering.orphanStripes()
		s.leases.jumpSerials(epoch)
		s.leases.stopRenewals()
		s.epoch = epoch
		s.restartAt(max(s.revision+1<<epochShift, int64(epoch)<<epochShift))
		s.sessions, s.leases.former.audited = sessions{}, nil
		if recovered { // the lost entries may have had keep-alives
			s.leases.renewAll(s.leases.now(), true)
		}
		if recovered && s.version >= redatesUnsure && s.standing == holdsKeys && !s.moves.guard.Loading {
			s.redateAfter(sure)
		}
	}
	return shardapi.OK
}

func (s *Store) passRevision(body []byte) shardapi.Code {
	r := codec.NewReader(body)
	revision := r.Int()
	if r.Err() != nil || revision >= maxStartRevision || s.stripe != nil {
		return shardapi.Malformed
	}
	if s.revision < revision {
		s.restartAt((revision>>epochShift + 1) << epochShift)
	}
	return shardapi.OK
}
