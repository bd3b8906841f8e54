package wal

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/disk"
)

func wantEmptyAndLost(t *testing.T, m *machine, naming string) {
	t.Helper()
	l := m.open(t)
	last, _ := l.LastIndex()
	if s := l.Standing(); !s.Lost || s.Proven || last != 0 || !strings.Contains(s.Why, naming) {
		t.Fatalf("standing %+v with last index %d, want an empty lost log naming %q", s, last, naming)
	}
	m.reboot()
	if !m.open(t).Standing().Lost {
		t.Fatal("a reboot forgot the loss")
	}
}

// Every sector that was synced counts, the last write's too, with or without a witness.
func TestFlippedBitIsDamage(t *testing.T) {
	t.Parallel()
	original, _ := busyMachine(t)
	r := rand.New(rand.NewPCG(1, 1))
	for _, path := range original.paths(t, "") {
		contents := original.disk.Contents(path)
		for at := 0; at < len(contents) && !isBlank(contents[at:]); at += sectorBytes {
			for _, rebooted := range []bool{false, true} {
				m, damaged := original.clone(), slices.Clone(contents)
				damaged[at+r.IntN(min(sectorBytes, len(contents)-at))] ^= 1 << r.IntN(8)
				m.disk.SetContents(path, damaged)
				if rebooted {
					m.reboot()
				}
				wantEmptyAndLost(t, m, path+" at offset")
				if !bytes.Equal(m.disk.Contents(path+asideSuffix), damaged) {
					t.Fatalf("%s was not set aside", path)
				}
			}
		}
	}
}

func TestMissingFileIsDamage(t *testing.T) {
	original, _ := busyMachine(t)
	for _, path := range original.paths(t, "") {
		m := original.clone()
		m.disk.SetContents(path, nil)
		m.reboot()
		wantEmptyAndLost(t, m, "missing")
	}
	wantEmptyAndLost(t, &machine{disk: disk.NewMem(1)}, "holds no log")
}

func TestBlankSectorBeforeTheLastWriteIsDamage(t *testing.T) {
	original, l := busyMachine(t)
	appendEntries(t, l, 2, 10)
	for _, path := range original.paths(t, segmentSuffix) {
		contents := original.disk.Contents(path)
		for at := 0; at < len(contents) && !isBlank(contents[at:]); at += sectorBytes {
			if h, _ := parseSector(contents[at:], int64(at)); h.write == original.witness.Write {
				continue
			}
			m, damaged := original.clone(), slices.Clone(contents)
			clear(damaged[at:][:sectorBytes])
			m.disk.SetContents(path, damaged)
			m.reboot()
			wantEmptyAndLost(t, m, path)
		}
	}
}

func TestEveryTearIsDropped(t *testing.T) {
	original := foundedMachine(t, 1)
	l := original.open(t)
	appendEntries(t, l, 2, 10)
	start := int(l.tail.offset)
	appendEntries(t, l, 2, 4*payloadBytes)
	path := original.paths(t, segmentSuffix)[0]
	for blanked := 1; blanked < 1<<5; blanked++ {
		m, torn := original.clone(), original.disk.Contents(path)
		for sector := range 5 {
			if blanked>>sector&1 == 1 {
				clear(torn[start+sector*sectorBytes:][:sectorBytes])
			}
		}
		m.disk.SetContents(path, torn)
		if witnessed := m.clone().open(t).Standing(); !witnessed.Lost {
			t.Fatalf("the witness saw that write synced, yet standing is %+v", witnessed)
		}
		m.reboot()
		l := m.open(t)
		if last, _ := l.LastIndex(); last != 2 || l.Standing().Lost {
			t.Fatalf("sectors %05b blank: last index %d, %+v", blanked, last, l.Standing())
		}
	}
}

func TestWitnessExcusesGarbageAfterItsLastWrite(t *testing.T) {
	m, l := busyMachine(t)
	path := l.dir.file(l.tail.segment, segmentSuffix)
	m.disk.SetContents(path, append(m.disk.Contents(path)[:l.tail.offset], "half a sector"...))
	if s := m.clone().open(t).Standing(); !s.Proven {
		t.Fatalf("standing %+v", s)
	}
	m.reboot()
	wantEmptyAndLost(t, m, path)
}

func TestOldCopyIsLost(t *testing.T) {
	m, l := busyMachine(t)
	old := m.disk.Clone()
	appendEntries(t, l, 2, 10)
	newer := m.disk.Clone()

	m.disk = old
	l = m.open(t)
	if last, _ := l.LastIndex(); !l.Standing().Lost || l.Standing().Proven || last != 21 {
		t.Fatalf("an old copy has last index %d and standing %+v", last, l.Standing())
	}
	if !m.open(t).Standing().Lost {
		t.Fatal("a restart forgot the loss")
	}
	// The newer copy has reached the witness's number, in another history.
	m.disk = newer
	l = m.open(t)
	if !l.Standing().Lost {
		t.Fatalf("a copy from another history has standing %+v", l.Standing())
	}
	must(t, l.MarkProven())
	if s := m.open(t).Standing(); !s.Proven || s.Lost {
		t.Fatalf("after MarkProven and a restart: %+v", s)
	}
}

// A copy takes each file, and each part of a file, at a different moment.
func TestCopyTakenWhileRunning(t *testing.T) {
	t.Parallel()
	outcomes := map[bool]int{}
	for seed := range uint64(300) {
		r, m := rand.New(rand.NewPCG(seed, 2)), foundedMachine(t, seed)
		l := m.open(t)
		must(t, l.MarkProven())
		now := observe(t, l)
		states := map[string]bool{now.String(): true}
		work := func(calls int) {
			for range calls {
				var err error
				if now, err = randomCall(t, r, l, now); errors.Is(err, ErrClosed) {
					l = m.open(t)
				} else {
					must(t, err)
				}
				states[now.String()] = true
			}
		}
		work(10)
		copied := disk.NewMem(seed)
		paths := m.paths(t, "")
		r.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
		for _, path := range paths {
			early := m.disk.Contents(path)
			work(r.IntN(2))
			late := m.disk.Contents(path)
			copy(late, early[:r.IntN(len(early)+1)])
			copied.SetContents(path, late)
		}
		m.disk = copied
		rebooted := m.clone()
		rebooted.reboot()
		if got := observe(t, rebooted.open(t)); !got.lost && !states[got.String()] {
			t.Fatalf("seed %d: the log never held %v", seed, got)
		}
		got := observe(t, m.open(t))
		if !got.lost && got.String() != now.String() {
			t.Fatalf("seed %d: not lost, with\n%v\nin place of\n%v", seed, got, now)
		}
		outcomes[got.lost]++
	}
	if outcomes[true] == 0 || outcomes[false] == 0 {
		t.Errorf("lost or not: %v", outcomes)
	}
}

func TestDamageFoundWhileRunningFailsTheLog(t *testing.T) {
	for suffix, read := range map[string]func(*Log) error{
		segmentSuffix:  func(l *Log) error { _, err := l.Entries(2, 9, math.MaxUint64); return err },
		snapshotSuffix: func(l *Log) error { _, _, err := readState(l); return err },
	} {
		m, l := busyMachine(t)
		path := m.paths(t, suffix)[0]
		damaged := m.disk.Contents(path)
		damaged[min(len(damaged)-12, 2000)]++
		m.disk.SetContents(path, damaged)
		if err := read(l); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("reading %s: %v", path, err)
		}
		if err := l.Append(nil); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("appending after that: %v", err)
		}
	}
}

func TestFullDisk(t *testing.T) {
	m, l := busyMachine(t)
	want := observe(t, l).String()
	m.disk.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})
	if err := l.SaveSnapshot(metaAt(9, 2), stateAt(9)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("SaveSnapshot: %v", err)
	}
	must(t, l.Append(nil))
	l = m.open(t)
	if got := observe(t, l).String(); got != want || !l.Standing().Proven {
		t.Fatalf("opened on a full disk with %+v and\n%v\nin place of\n%v", l.Standing(), got, want)
	}
	last, _ := l.LastIndex()
	for l.Append([]*raftpb.Message{entriesMessage(last+1, 2, 900)}) == nil {
		last++
	}
	m.disk.SetHook(nil)
	if err := l.MarkProven(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a write after a failed one: %v", err)
	}
	l = m.open(t)
	if got, _ := l.LastIndex(); got != last || !l.Standing().Proven {
		t.Fatalf("with space again: last index %d, want %d; %+v", got, last, l.Standing())
	}
	appendEntries(t, l, 2, 900)
}

func TestForeignFilesAreRefusedAndKept(t *testing.T) {
	for naming, header := range map[string][]byte{
		"format version 9": encodeHeader(segmentMagic, 9, testID),
		"replica 3":        encodeHeader(segmentMagic, formatVersion, Identity{"c", "leases", 3}),
		`cluster "other"`:  encodeHeader(segmentMagic, formatVersion, Identity{"other", "leases", 2}),
	} {
		m := foundedMachine(t, 1)
		path := m.paths(t, segmentSuffix)[0]
		contents := slices.Concat(header, m.disk.Contents(path)[headerBytes:])
		m.disk.SetContents(path, contents)
		if _, err := m.tryOpen(); err == nil || !strings.Contains(err.Error(), naming) {
			t.Errorf("want an error naming %s, got %v", naming, err)
		}
		if !bytes.Equal(m.disk.Contents(path), contents) {
			t.Errorf("the file of %s was changed", naming)
		}
	}
}
