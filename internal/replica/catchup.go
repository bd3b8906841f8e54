package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/disk"
)

// A follower may have missed more log than its disk takes, for keys that would fit easily. The compaction that frees their
// history can lie at that log's very end, so no snapshot of its own would make room on the way, and at last none of a peer's would fit.
// So it takes only a part of its room before it asks the sender how much is to come. If that is too much, it waits for a snapshot.
// See journal/bugs/a-follower-fills-its-disk-with-history.md.
const (
	// A follower takes one part in unaskedParts of its room for old entries without an answer. It asks halfway through that.
	unaskedParts = 4

	backlogCheckEvery   = 250 * time.Millisecond
	backlogAnswerWithin = time.Second
	// After awaitCompactionFor it asks even for a snapshot that seems too large, since the file is compressed and no compaction may come.
	awaitCompactionFor = 30 * time.Second
)

// A backlog is what a replica would send to a peer that lacks the end of its log.
type backlog struct {
	Bytes      int64 `json:"bytes"`
	IsSnapshot bool  `json:"is_snapshot"` // since it has dropped some of those entries

	// A new snapshot would take about StateBytes now, and KeyBytes once all history is compacted.
	StateBytes int64 `json:"state_bytes"`
	KeyBytes   int64 `json:"key_bytes"`
	CanSave    bool  `json:"can_save"`

	Commits bool `json:"commits"` // new entries
}

// serveBacklog serves GET /backlog?after=N, for a peer whose log ends there.
func serveBacklog(c *core, w http.ResponseWriter, r *http.Request) error {
	after, err := strconv.ParseUint(r.FormValue("after"), 10, 64)
	if err != nil {
		return err
	}
	stats := c.store.Load().Stats()
	room, _ := c.gauge.measure()
	b := backlog{
		Bytes:      c.log.BytesThrough(math.MaxUint64) - c.log.BytesThrough(after),
		StateBytes: stats.Used() + stats.HistoryBytes, KeyBytes: stats.Used(),
		CanSave: c.readable.Load() && !room.stuck && !c.gauge.failed.Load(),
	}
	first, _ := c.log.FirstIndex() // which has no error
	if after+1 < first {
		b.Bytes, b.IsSnapshot = c.log.Sizes().Snapshot, true
	}
	c.mu.Lock()
	b.Commits = c.role.healthy
	c.mu.Unlock()
	return json.NewEncoder(w).Encode(b)
}

// A catchUpRoom is how many bytes a follower's disk would take, in either form.
type catchUpRoom struct{ log, snapshot int64 }

// catchUpRoom shares the log's room between the stripes of a disk, since they catch up at the same time.
func (r diskReserve) catchUpRoom(free int64) catchUpRoom {
	return catchUpRoom{log: max(free-r.least, 0) / r.mates, snapshot: disk.SnapshotRoom(free, r.saved)}
}

// needsNewSnapshot reports whether a follower should take none of the backlog, because that would not fit and a new snapshot could.
func (r catchUpRoom) needsNewSnapshot(b backlog, hasGap bool) bool {
	room := r.log
	if b.IsSnapshot {
		room = r.snapshot
	}
	snapshotHelps := b.CanSave && b.KeyBytes <= r.snapshot && b.Bytes > b.KeyBytes+b.KeyBytes/4
	// Without a gap it acknowledges no new entry while it waits. A leader that needs it has it leap, but only over so many bytes.
	canBeSpared := hasGap || b.Commits && b.Bytes > leapBytes
	return b.Bytes > room && snapshotHelps && canBeSpared
}

// fitsWell reports whether a new snapshot would fit, and has too little history to take the room that writers need afterwards.
func (r catchUpRoom) fitsWell(b backlog) bool {
	return b.StateBytes <= min(r.snapshot, max(r.log/4, b.KeyBytes+b.KeyBytes/4))
}

// A catchUpGate holds back the entries that a follower has missed, as the network might, until they are known to be its best way to catch up.
// It never holds back an entry that is not committed yet.
type catchUpGate struct {
	*opening
	sender  atomic.Uint64 // of the latest old entries
	logRoom atomic.Int64
	taken   atomic.Int64 // bytes of old entries since the sender's last answer
	waits   atomic.Bool  // for a snapshot
	wake    chan struct{}

	// The loop alone uses these.
	waitsSince time.Duration
	declineAt  time.Duration // the earliest
}

func newCatchUpGate(o *opening) *catchUpGate {
	g := &catchUpGate{opening: o, wake: make(chan struct{}, 1)}
	g.measure()
	return g
}

func (g *catchUpGate) measure() catchUpRoom {
	free, _ := g.files.Free(g.DataDir) // on an error, assume that nothing is free
	room := g.diskReserve.catchUpRoom(free)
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

func (g *catchUpGate) loop() {
	for {
		select {
		case <-g.wake:
		case <-g.ctx.Done():
			return
		}
		for g.waitsForSnapshot() {
			if !g.await(time.After(backlogCheckEvery)) {
				return
			}
		}
		g.taken.Store(0)
		g.waits.Store(false)
	}
}

// waitsForSnapshot asks the sender for its backlog, and declines that once a snapshot of its state fits well. With no answer, the log is the only way.
func (g *catchUpGate) waitsForSnapshot() bool {
	sender, gap := g.group().Member(g.sender.Load()), g.log.Gap()
	if sender == nil {
		return false
	}
	after, _ := g.log.LastIndex() // which has no error
	if gap.After != 0 {
		after = gap.After
	}
	ctx, cancel := context.WithTimeout(g.ctx, backlogAnswerWithin)
	defer cancel()
	var b backlog
	err := g.ask(ctx, sender, http.MethodGet, fmt.Sprint("/backlog?after=", after), &b)
	if err != nil {
		g.Log.Info("could not ask how much it has missed", "of", sender.ID, "error", err)
		return false
	}
	room := g.measure()
	if !room.needsNewSnapshot(b, gap.After != 0) {
		return false
	}
	if !g.waits.Swap(true) {
		g.waitsSince = g.now()
		g.Log.Warn("waiting for a snapshot, since the disk has no room for all that it missed", "from", sender.ID, "missed_bytes", b.Bytes, "room_bytes", room.log)
	}
	ripe := room.fitsWell(b) || g.now()-g.waitsSince > awaitCompactionFor
	if ripe && g.now() >= g.declineAt {
		g.declineAt = g.now() + snapshotRetryAfter
		g.declineLogOf(sender, after)
	}
	return true
}
