package state

import (
	"cmp"
	"hash/crc32"
	"slices"
	"sync"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/brief"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

var readExecutions = sync.Pool{New: func() any {
	x := &execution{request: new(etcdwire.Request)}
	x.reader.Pause, x.reader.Detach = x.pause, x.detach
	return x
}}

// Read answers a read from the state as it is when the call begins. The reply's
// body is built in buf if it fits. OpChanges does not wait.
func (s *Store) Read(op shardapi.Op, body, buf []byte) shardapi.Reply {
	reply := s.ReadFor(Asker{}, op, body, buf)
	reply.Work = 0
	return reply
}

// An Asker is what a read's answer must suit.
type Asker struct {
	// Unless MostWork is 0, a read is answered Underpriced if it scans many keys for
	// each that it returns, or once its scans have taken this much.
	MostWork int64
	// PricesValues makes a read of large values, by their keys, count as such a scan.
	PricesValues bool
	// A Linearizable read may not name a key whose lease is in doubt.
	Linearizable bool
	// Passed are the keys of a batch of gets that must each be read again by itself.
	Passed map[string]bool
	// Values stay packed if the asker holds their dictionaries.
	Dictionaries []packing.ID
	// Brief asks for changes in the form of package brief.
	Brief bool
	// Edits lets large values in that form be edits to the previous ones. It pays only if several askers want the same changes.
	Edits bool
	// Omit, unless it is nil, may put a reference in place of a value of a get or a change, if the asker holds that.
	Omit func(kv *etcdwire.KeyValue, previous bool)
	// GoesOn, unless it is nil, is called between the steps of a long read, with no lock held. If it reports false, the answer is Resend.
	GoesOn func() bool
}

// ReadFor is Read that also tells its work, which differs between replicas.
func (s *Store) ReadFor(asker Asker, op shardapi.Op, body, buf []byte) shardapi.Reply {
	var x *execution
	var loading bool
	if op == shardapi.OpChanges {
		x, loading = s.beginDetachedRead(buf)
	} else {
		x = s.beginRead(buf)
	}
	defer x.endRead()
	x.mostWork, x.askerHolds, x.askerIsBrief, x.omit = asker.MostWork, asker.Dictionaries, asker.Brief, asker.Omit
	x.askerTakesEdits, x.linearizable = asker.Edits, asker.Linearizable && op != shardapi.OpMoveRange
	x.pricesValues, x.goesOn, x.expected = asker.PricesValues, asker.GoesOn, 0
	x.passed = asker.Passed
	code := shardapi.Fenced
	if !s.closed && !x.incomplete() && !loading {
		code = x.read(op, body)
	}
	switch {
	case s.closed || x.incomplete():
		return shardapi.Reply{Code: shardapi.Resend}
	case x.gaveUp != shardapi.OK:
		code, x.out = x.gaveUp, x.out[:0]
	case x.damaged:
		return shardapi.Reply{Code: shardapi.Malformed}
	case code == shardapi.Compacted:
		x.out = codec.AppendInt(x.out[:0], max(x.oldestServed(), 0))
	case code != shardapi.OK:
		x.out = x.out[:0]
	}
	return shardapi.Reply{Code: code, Revision: x.revision, Work: x.takeWork(len(x.out), 0), Body: x.out}
}

// beginRead returns with the store's lock held. The store may be closed.
func (s *Store) beginRead(buf []byte) *execution {
	x := readExecutions.Get().(*execution)
	x.store = s
	x.take()
	x.reset(s, buf)
	return x
}

// beginDetachedRead is beginRead for a read of changes, which a load refuses.
func (s *Store) beginDetachedRead(buf []byte) (x *execution, loading bool) {
	x = readExecutions.Get().(*execution)
	x.store, x.out = s, buf[:0]
	frozen := x.takeDetached()
	x.position = frozen.position
	x.reader.ResetDetached(s.db, &frozen.history)
	return x, frozen.loading
}

func (x *execution) endRead() {
	x.release()
	if x.pinned {
		x.store.pins.remove(x.oldestInGrace())
	}
	x.out, x.pinned, x.mostWork, x.gaveUp = nil, false, 0, shardapi.OK
	x.askerHolds, x.damaged, x.goesOn, x.repeats = nil, false, nil, false
	x.omit, x.omitted = nil, 0
	readExecutions.Put(x)
}

// unlocked lets the writer in while a read does work that does not touch the store.
func (x *execution) unlocked(work func()) {
	s := x.store
	if x == &s.writer.run {
		work()
		return
	}
	if !x.pinned {
		x.pinned = true
		s.pins.add(x.oldestInGrace())
	}
	x.release()
	work()
	x.take()
	if s.closed {
		x.reader.Stop()
	}
}

// pause lets the writer in between two steps of a read, and grows the output
// meanwhile, so that a long reply is not copied under the lock.
func (x *execution) pause() {
	defer x.stopIfOverpriced()
	x.unlocked(func() {
		if x.goesOn != nil && !x.goesOn() {
			x.giveUp(shardapi.Resend)
		} else if len(x.out) >= mvcc.StepBytes/2 {
			x.out = slices.Grow(x.out, mvcc.StepBytes+mvcc.StepBytes/4)
		}
	})
}

// makeRoom spares a large reply its growth in steps. The runtime cannot interrupt such a copy, and a collection would stop all else for it.
func (x *execution) makeRoom() {
	if x.expected > max(mvcc.StepBytes, int64(cap(x.out))) {
		x.unlocked(func() { x.reserve(x.expected) })
	}
}

// reserve makes the output hold about so many more bytes without growing. The lock should not be held.
func (x *execution) reserve(bytes int64) {
	if bytes > int64(cap(x.out)-len(x.out)) {
		x.out = append(make([]byte, 0, int64(len(x.out))+bytes+bytes/16+2*mvcc.StepBytes), x.out...)
	}
}

func (x *execution) read(op shardapi.Op, body []byte) shardapi.Code {
	if code := x.refusalOfRead(op); code != shardapi.OK {
		return code
	}
	if x.store.moves.guard.refusesLeaseRead(op, body) {
		return shardapi.Fenced
	}
	switch op {
	case shardapi.OpGets:
		return x.readGets(body)
	case shardapi.OpDirectives:
		return x.appendDirectives(body)
	case shardapi.OpStripeEpoch:
		return x.appendStripeEpoch(body)
	case shardapi.OpFrontier:
		return x.appendFrontier()
	case shardapi.OpEditions:
		return x.appendEditions()
	case shardapi.OpMirrorLeases:
		return x.leasesForMirror(body)
	case shardapi.OpMirrorRead:
		return x.readForMirror(body)
	case shardapi.OpRanks:
		return x.readRanks(body)
	case shardapi.OpMeasure:
		return x.measureRange(body)
	case shardapi.OpLookUp:
		return x.lookUp(body)
	case shardapi.OpBar:
		if x.store.ofStripe {
			return shardapi.OK
		}
		return x.appendFrontier()
	case shardapi.OpRevision, shardapi.OpKeepUp:
		return shardapi.OK
	case shardapi.OpMoveState:
		move := x.store.moves.guard.MoveState
		move.UnsureCreates = x.store.unsureCreates
		x.out = move.Append(x.out)
		return shardapi.OK
	case shardapi.OpRange, shardapi.OpRangeMore, shardapi.OpRangeAhead, shardapi.OpMoveRange:
		return x.readPage(op, body)
	case shardapi.OpDictionaries:
		x.listDictionaries()
		return shardapi.OK
	case shardapi.OpReadTxn:
		return x.readTxn(body)
	case shardapi.OpChanges:
		return x.readChanges(body)
	case shardapi.OpHashKV:
		return x.hash(body)
	case shardapi.OpHashCheckpoint:
		return x.hashCheckpoint(body)
	case shardapi.OpLeaseTimeToLive, shardapi.OpMoveTimeToLive:
		return x.timeToLive(body)
	case shardapi.OpLeaseLeases:
		return x.listLeases()
	case shardapi.OpOwnLeases:
		x.listOwnLeases(len(body) > 0)
		return shardapi.OK
	case shardapi.OpLeasesInParts:
		x.listLeasesInParts(len(body) > 0)
		return shardapi.OK
	case shardapi.OpLeaseChores:
		return x.listLeaseChores(body)
	case shardapi.OpLeaseFacts:
		return x.leaseFacts(body)
	case shardapi.OpRevisionAge, shardapi.OpUntimedParts:
		return x.readByNumber(op, body)
	default:
		return shardapi.Malformed
	}
}

func (x *execution) readByNumber(op shardapi.Op, body []byte) shardapi.Code {
	r := codec.NewReader(body)
	number := r.Int()
	if r.Err() != nil {
		return shardapi.Malformed
	}
	if op == shardapi.OpRevisionAge {
		return x.revisionAge(number)
	}
	x.listUntimedParts(number)
	return shardapi.OK
}

func (x *execution) readPage(op shardapi.Op, body []byte) shardapi.Code {
	if x.request.Parse(shardapi.OpRange, body) != nil {
		return shardapi.Malformed
	}
	if op != shardapi.OpMoveRange && x.store.moves.guard.refuses(x.request) {
		return shardapi.Fenced
	}
	if code := x.refusalInDoubt(); code != shardapi.OK {
		return code
	}
	request := &x.request.Ops[0]
	if request.Revision > 0 {
		oldest := x.oldestServed()
		if op != shardapi.OpRange {
			oldest = x.oldestInGrace() // a list that has begun may finish in the grace
		}
		if code := x.checkRevision(request.Revision, oldest); code != shardapi.OK {
			return code
		}
	}
	if x.declines() || x.declinesWideRange(request) {
		return shardapi.Underpriced
	}
	if !request.InKeyOrder() && x.tooLarge() {
		return shardapi.ResponseTooLarge
	}
	x.makeRoom()
	page := x.list(request, shardapi.PageBytes, op == shardapi.OpRange || request.CountOnly)
	if op == shardapi.OpRange || op == shardapi.OpRangeAhead {
		page.Ahead = x.cutsAfter(request, page)
	}
	x.out = page.Append(x.out)
	return shardapi.OK
}

func (x *execution) readTxn(body []byte) shardapi.Code {
	if x.request.Parse(shardapi.OpReadTxn, body) != nil {
		return shardapi.Malformed
	}
	if code := x.refusalInDoubt(); code != shardapi.OK {
		return code
	}
	if x.declines() {
		return shardapi.Underpriced
	}
	if x.boundsUnsureCreate(x.request.Compares) {
		return shardapi.Compacted
	}
	x.repeats = true
	code := x.prepare(false)
	if code == shardapi.OK {
		x.makeRoom()
		x.perform(0)
	}
	return code
}

func (x *execution) readChanges(body []byte) shardapi.Code {
	request, err := shardapi.ParseChangesRequest(body)
	if err != nil {
		return shardapi.Malformed
	}
	if request.From < x.oldestInGrace() {
		return shardapi.Compacted
	}
	reply := shardapi.Changes{Through: x.revision, Compacted: max(x.oldestServed(), 0)}
	var room [32]byte // for the reply's own fields, which are known last
	x.out = append(x.out, room[:]...)
	if request.From <= x.revision {
		var ok bool
		if reply.Through, ok = x.appendEvents(request); !ok {
			return shardapi.ResponseTooLarge
		}
	}
	fields := reply.Append(room[:0])
	x.out = x.out[len(room)-len(fields):]
	copy(x.out, fields)
	return shardapi.OK
}

// A revision's events are never split. Once it has had manyEvents, room is made for the rest.
const manyEvents = 4096

// appendEvents ends before a revision whose events are too large, and reports
// false if that is the first that was asked for.
func (x *execution) appendEvents(request shardapi.ChangesRequest) (through int64, ok bool) {
	var revision, events int64 // of the last event, and how many that has had
	var size, sizeBefore int   // of the events once unpacked, and of those before that revision
	revisionStart, most := len(x.out), min(cmp.Or(request.RevisionBytes, MaxResponseBytes), MaxResponseBytes)
	if x.brief.Reset(); x.askerTakesEdits && request.PrevKV {
		x.makeEdits(request)
	}
	through = x.reader.Changes(request.Ranges, request.From, x.revision, func(v *mvcc.Version) bool {
		if size > most {
			return false
		}
		if v.Mod != revision {
			revision, events, revisionStart, sizeBefore = v.Mod, 0, len(x.out), size
		}
		if events++; events == manyEvents {
			x.reserve(min(int64(len(x.out)-revisionStart)*x.reader.Changed(revision)/manyEvents, int64(most)))
		}
		size += x.appendEvent(v, request.PrevKV)
		return size < min(request.MaxBytes, most)
	})
	if ok = true; size > most {
		x.out, size, through, ok = x.out[:revisionStart], sizeBefore, revision-1, revision > request.From
	}
	if x.askerIsBrief {
		x.out = brief.End(x.out, size)
	}
	return through, ok
}

// replaced returns the version that a change's event has as its previous one, or nil.
func (x *execution) replaced(v *mvcc.Version) *mvcc.Version {
	if v.Create() == v.Mod || v.Mod <= x.oldestInGrace() {
		return nil
	}
	return x.reader.Replaced(v)
}

// appendEvent returns the size that the event has for a client.
func (x *execution) appendEvent(v *mvcc.Version, withPrev bool) (size int) {
	var prev *etcdwire.KeyValue
	var edits []byte
	if withPrev {
		if old := x.replaced(v); old != nil {
			if prev = new(old.KeyValue()); x.askerTakesEdits {
				edits = x.editsOf(v, old, true)
			}
			x.fitToAsker(&x.plain[1], prev)
		}
	}
	start, kv := len(x.out), v.KeyValue()
	x.fitToAsker(&x.plain[0], &kv)
	size = etcdwire.PlainEventSize(&kv, prev)
	if x.omitHeld(&kv, false); prev != nil {
		if x.omitHeld(prev, true); kv.Packed || v.Deleted() {
			x.packForLink(prev)
		}
	}
	if x.askerIsBrief {
		x.out = x.brief.Append(x.out, &kv, prev, edits)
	} else {
		x.out = etcdwire.AppendEvent(x.out, &kv, prev)
	}
	x.reader.Copied(len(x.out) - start)
	return size
}

// hash answers HashKV. The hash is not etcd's, and like etcd's it is equal only
// between replicas with the same compaction revision.
func (x *execution) hash(body []byte) shardapi.Code {
	revision, ok := etcdwire.Int(body, 1)
	if !ok {
		return shardapi.Malformed
	}
	if revision <= 0 {
		revision = x.revision
	}
	sum, code := x.hashKeys(revision)
	if code == shardapi.OK {
		x.out = etcdwire.AppendInt(etcdwire.AppendInt(etcdwire.AppendInt(x.out[:0], 2, int64(sum)), 3, x.compacted), 4, revision)
	}
	return code
}

// hashKeys hashes the keys and their history up to a revision. It spoils the output.
func (x *execution) hashKeys(revision int64) (sum uint32, code shardapi.Code) {
	if code := x.checkRevision(revision, x.compacted); code != shardapi.OK {
		return 0, code
	}
	table := crc32.MakeTable(crc32.Castagnoli)
	x.reader.Dump(x.compacted, revision, func(v *mvcc.Version, rank int64) {
		x.out = appendVersion(x.out[:0], v, rank, x.value(v), false)
		sum = crc32.Update(sum, table, x.out)
		x.reader.Copied(len(x.out))
		x.work += visitWork + int64(len(x.out))/8
	})
	return sum, shardapi.OK
}
