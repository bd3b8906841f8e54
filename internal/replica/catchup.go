package replica

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
)

// A follower may have missed more log than its disk takes, for keys that would fit easily. The compaction that frees their
// history can lie at that log's very end, so no snapshot of its own would make room on the way, and at last none of a peer's would fit.
// So it takes only a part of its room before it asks the sender how much is to come. If that is too much, it waits for a snapshot.
// See journal/bugs/a-follower-fills-its-disk-with-history.md.
const (
	// A follower takes one part in unaskedParts of its room for old entries without an answer. It asks halfway through that.
	unaskedParts = 4

	backlogCheckEvery = 250 * time.Millisecond
)

// needsNewSnapshot reports whether a follower should take none of the backlog, because that would not fit and a new snapshot could.
func (r catchUpRoom) needsNewSnapshot(b backlog, hasGap bool) bool {
	if b.IsSnapshot {
		return b.Bytes > r.snapshot // and there is nothing else to take
	}
	snapshotHelps := b.CanSave && b.KeyBytes <= r.snapshot && b.Bytes > b.KeyBytes+b.KeyBytes/4
	// Without a gap it acknowledges no new entry while it waits. A leader that needs it has it leap, but only over so many bytes.
	canWait := hasGap || b.Commits && b.Bytes > leapBytes
	return b.Bytes > r.log && snapshotHelps && canWait
}

// A catchUpGate holds back the entries that a follower has missed, as the network might, until they are known to be its best way to catch up.
// It never holds back an entry that is not committed yet, nor one after a gap while the shard cannot commit without this follower.
type catchUpGate struct {
	*opening
	sender    atomic.Uint64 // of the latest old entries, or snapshot that did not fit
	logRoom   atomic.Int64
	taken     atomic.Int64 // bytes of old entries since the sender's last answer
	receiving atomic.Int64 // bytes of a snapshot that is on its way
	waits     atomic.Bool  // for a snapshot
	needed    atomic.Bool  // while it waits with a gap
	wake      chan struct{}
}

func newCatchUpGate(o *opening) *catchUpGate {
	g := &catchUpGate{opening: o, wake: make(chan struct{}, 1)}
	g.measure()
	return g
}

// free returns what will be free if the snapshot that is on its way fails.
func (g *catchUpGate) free() int64 {
	free, _ := g.files.Free(g.DataDir) // on an error, assume that nothing is free
	return free + g.receiving.Load()
}

func (g *catchUpGate) measure() catchUpRoom {
	room := g.diskReserve.catchUpRoom(g.free())
	g.logRoom.Store(room.log)
	return room
}

// admits reports whether a peer's message may be heard. It does not block.
func (g *catchUpGate) admits(m *consensus.Message) bool {
	bytes := oldEntryBytes(m)
	if bytes == 0 {
		return true
	}
	g.sender.Store(m.From)
	if m.Raft != nil && g.needed.Load() {
		return true
	}
	unasked := g.logRoom.Load() / unaskedParts
	admitted := !g.waits.Load() && g.taken.Load() <= unasked
	if admitted {
		g.taken.Add(bytes)
	}
	if g.taken.Load() > unasked/2 {
		signal(g.wake)
	}
	return admitted
}

// noRoomFor takes word that a peer's snapshot did not fit.
func (g *catchUpGate) noRoomFor(sender uint64) {
	g.sender.Store(sender)
	signal(g.wake)
}

// oldEntryBytes returns the size of a message's entries if they were all committed before it was sent, and otherwise 0.
func oldEntryBytes(m *consensus.Message) (bytes int64) {
	entries := m.Fill
	if sent := m.Raft.GetEntries(); m.Raft.GetType() == raftpb.MsgApp && len(sent) > 0 && sent[len(sent)-1].GetIndex() <= m.Raft.GetCommit() {
		entries = sent
	}
	for _, e := range entries {
		bytes += int64(len(e.GetData()))
	}
	return bytes
}

func (g *catchUpGate) loop(roomWithoutFiles func(free int64) catchUpRoom) {
	for {
		select {
		case <-g.wake:
		case <-g.ctx.Done():
			return
		}
		for wait := beginSnapshotWait(g.now()); g.waitsForSnapshot(wait, roomWithoutFiles); {
			if !g.await(time.After(backlogCheckEvery)) {
				return
			}
		}
		g.taken.Store(0)
		g.waits.Store(false)
		g.needed.Store(false)
	}
}

// waitsForSnapshot asks the sender for its backlog, and takes the wait's next steps if that does not fit. With no answer, the log is the only way.
func (g *catchUpGate) waitsForSnapshot(wait *snapshotWait, roomWithoutFiles func(free int64) catchUpRoom) bool {
	sender, gap := g.group().Member(g.sender.Load()), g.log.Gap()
	if sender == nil {
		return false
	}
	after, _ := g.log.LastIndex() // which has no error
	if gap.After != 0 {
		after = gap.After
	}
	b, ok := g.askBacklog(sender, after)
	room := g.measure()
	if !ok || !room.needsNewSnapshot(b, gap.After != 0) {
		return false
	}
	g.needed.Store(gap.After != 0 && (b.Needs || !b.Commits))
	if !g.waits.Swap(true) {
		g.Log.Warn("waiting for a snapshot, since the disk has no room for all that it missed", "from", sender.ID, "missed_bytes", b.Bytes, "room_bytes", room.log)
	}
	g.takeSteps(wait.next(b, room, roomWithoutFiles(g.free()), g.now()), sender, after)
	return true
}
