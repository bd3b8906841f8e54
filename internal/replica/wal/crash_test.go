package wal

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/disk"
)

// A model is what a log should hold.
type model struct {
	term, vote, epoch uint64
	lost              bool
	snapshot          entryID
	entries           []*raftpb.Entry // after snapshot
}

func (m model) last() uint64 { return m.snapshot.index + uint64(len(m.entries)) }

func (m model) String() string {
	s := fmt.Sprintf("term %d vote %d epoch %d lost %t snapshot %v:", m.term, m.vote, m.epoch, m.lost, m.snapshot)
	for _, e := range m.entries {
		s += fmt.Sprintf(" %d/%d/%d/%d/%x", e.GetIndex(), e.GetTerm(), e.GetType(), len(e.Data), crc32.ChecksumIEEE(e.Data))
	}
	return s
}

func observe(t *testing.T, l *Log) model {
	t.Helper()
	hard, _, err := l.InitialState()
	must(t, err)
	meta, state, err := readState(l)
	must(t, err)
	m := model{term: hard.GetTerm(), vote: hard.GetVote(), epoch: l.Standing().Epoch, lost: l.Standing().Lost, snapshot: idOf(meta)}
	if meta != nil && !bytes.Equal(state, stateBytes(meta.GetIndex())) {
		t.Fatalf("snapshot %d holds the wrong state", meta.GetIndex())
	}
	if term, err := l.Term(m.snapshot.index); err != nil || term != m.snapshot.term {
		t.Fatalf("the term at snapshot %v is %d, %v", m.snapshot, term, err)
	}
	m.entries = slices.DeleteFunc(readEntries(t, l), func(e *raftpb.Entry) bool { return e.GetIndex() <= m.snapshot.index })
	if hard.GetCommit() < m.snapshot.index || hard.GetCommit() > m.last() {
		t.Fatalf("commit index %d in %v", hard.GetCommit(), m)
	}
	return m
}

// randomCall makes one call, and returns what the log holds if it takes effect.
func randomCall(t *testing.T, r *rand.Rand, l *Log, m model) (model, error) {
	switch n := r.IntN(20); {
	case n < 3 && len(m.entries) > 0:
		covered := 1 + r.IntN(len(m.entries))
		e := m.entries[covered-1]
		m.snapshot, m.entries = entryID{e.GetIndex(), e.GetTerm()}, m.entries[covered:]
		return m, l.SaveSnapshot(metaAt(e.GetIndex(), e.GetTerm()), stateAt(e.GetIndex()))
	case n < 6:
		return m, l.Truncate(r.Uint64N(m.last() + 5))
	case n == 6:
		m.epoch++
		return m, l.SetLineage(Lineage{History: History{Epoch: m.epoch}})
	case n == 7:
		m.lost = false
		return m, l.MarkProven()
	case n == 8 && r.IntN(3) == 0:
		return model{epoch: m.epoch + 1, lost: true}, errors.Join(l.Discard(History{Epoch: m.epoch + 1}), ErrClosed)
	}
	var msgs []*raftpb.Message
	for range 1 + r.IntN(3) {
		var snapshot *raftpb.Snapshot
		kept := len(m.entries)
		switch r.IntN(8) {
		case 0:
			m.term++
			m.snapshot, kept = entryID{m.snapshot.index + 1 + r.Uint64N(9), m.term}, 0
			snapshot = &raftpb.Snapshot{Metadata: metaAt(m.snapshot.index, m.term)}
			if _, err := l.ReceiveSnapshot(bytes.NewReader(snapshotBytes(t, snapshot.Metadata, stateBytes(m.snapshot.index)))); err != nil {
				return m, err
			}
		case 1, 2:
			m.term, m.vote, kept = m.term+1, r.Uint64N(4), r.IntN(kept+1)
		}
		msg := entriesMessage(m.snapshot.index+uint64(kept)+1, m.term, []int{r.IntN(3000), r.IntN(2), r.IntN(500)}[:r.IntN(4)]...)
		if snapshot != nil || len(msg.Entries) > 0 {
			m.entries = slices.Concat(m.entries[:kept], msg.Entries)
		}
		msg.Snapshot, msg.Vote, msg.Commit = snapshot, new(m.vote), new(m.snapshot.index)
		msgs = append(msgs, msg)
	}
	return m, l.Append(msgs)
}

// failAt makes the disk's nth change from now fail, and all later ones too if
// the process is dying. It reports whether that has happened.
func failAt(d *disk.Mem, n int, dying bool) *bool {
	failed := false
	d.SetHook(func(op disk.Op, _ string) error {
		if n--; n > 0 || (n < 0 && !dying) {
			return nil
		}
		failed = true
		if dying && op == disk.OpSync {
			d.Kill() // the sync never starts, so its pages stay dirty
		}
		return syscall.EIO
	})
	return &failed
}

// A run of random calls is cut short at each of its disk operations in turn, by a
// power cut, a kill or one error. So is the recovery that follows. The log must then
// hold the state before or after the interrupted call, and keep it through a power cut.
func TestCrashAtEveryStep(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		for _, fault := range []string{"power cut", "kill", "error"} {
			step := 1
			for crashAtStep(t, seed, step, fault) {
				step++
			}
			if step < 30 {
				t.Errorf("seed %d took only %d steps", seed, step)
			}
		}
	}
}

func crashAtStep(t *testing.T, seed uint64, step int, fault string) bool {
	defer func() {
		if t.Failed() {
			t.Logf("seed %d, %s at step %d", seed, fault, step)
		}
	}()
	r, m := rand.New(rand.NewPCG(seed, 0)), foundedMachine(t, seed<<32+uint64(step))
	l := m.open(t)
	must(t, l.MarkProven())
	before, wasProven := observe(t, l), true
	after, failed := before, failAt(m.disk, step, fault != "error")
	for range 30 {
		var err error
		wasProven = l.Standing().Proven
		if after, err = randomCall(t, r, l, before); err == nil {
			before = after
		} else if !*failed && errors.Is(err, ErrClosed) {
			l, _ = m.tryOpen()
		} else if !*failed {
			t.Fatal(err)
		}
		if *failed {
			break
		}
		if before = observe(t, l); before.String() != after.String() {
			t.Fatalf("got  %v\nwant %v", before, after)
		}
	}
	if fault == "power cut" {
		m.reboot()
	}
	failAt(m.disk, 1+step%9, fault != "error")
	if _, err := m.tryOpen(); err != nil && fault == "power cut" {
		m.reboot()
	}
	m.disk.SetHook(nil)
	l = m.open(t)
	got := observe(t, l)
	if got.String() != before.String() && got.String() != after.String() {
		t.Fatalf("got    %v (%s)\nbefore %v\nafter  %v", got, l.Standing().Why, before, after)
	}
	if proven := l.Standing().Proven; (proven && (fault == "power cut" || got.lost)) || (!proven && fault != "power cut" && wasProven && !got.lost) {
		t.Fatalf("standing %+v", l.Standing())
	}
	m.reboot()
	l = m.open(t)
	if again := observe(t, l); again.String() != got.String() {
		t.Fatalf("recovered %v\nbut kept  %v", got, again)
	}
	appendEntries(t, l, got.term+1, 700)
	m.reboot()
	if last, _ := m.open(t).LastIndex(); last != got.last()+1 {
		t.Fatalf("after one more entry the log ends at %d, from %d", last, got.last())
	}
	return *failed
}
