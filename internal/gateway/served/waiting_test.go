package served

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/watchlog"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A change of 1 MB takes 40 s to reach 5,000 nodes at 1 Gbit/s. A watch that is ended meanwhile resumes at an apiserver, where nothing paces it.
func TestAnEventIsKeptForAWatchThatWaitsForTheLink(t *testing.T) {
	lostAfter := func(wait time.Duration, byName bool) (lost bool) {
		synctest.Test(t, func(t *testing.T) {
			s := &Server{Options: Options{Room: room.New(1<<30, 0), Bytes: 1 << 30, Log: slog.New(slog.DiscardHandler)}}
			f := &Feed{feedKey: feedKey{selection: selection{resource: resources[0]}}, server: s, log: watchlog.New(1, byName)}
			f.byName = byName
			f.aliveAt.Store(new(time.Now().Add(time.Hour)))
			object, watched := objectKey("shop", "large"), ""
			if byName {
				watched = object
			}
			var cursor watchlog.Cursor
			if !f.log.Join(&cursor, idleReader{}, watched, 1) || !f.log.Append(time.Now(), object, 2, make([]byte, 1<<20)) {
				t.Fatal("the log has refused the watch or the event")
			}
			go f.tend(t.Context())
			time.Sleep(wait)
			f.mu.Lock()
			defer f.mu.Unlock()
			var frame []byte
			if frame, lost = cursor.Peek(); cursor.Dismissed() || !lost && len(frame) != 1<<20 {
				t.Errorf("the watch is dismissed, or gets %d bytes", len(frame))
			}
		})
		return lost
	}
	if lostAfter(20*time.Second, true) || lostAfter(40*time.Second, false) {
		t.Error("the event is dropped after a short wait, or for a watch of all objects")
	}
	var ended error
	if lostAfter(40*time.Second, true) {
		ended = errors.New("the event is dropped, though the feed has room")
	}
	knownbug.Shows(t, "watches of a large ConfigMap are ended while they wait for the link", ended)
}

// A list that is given no snapshot is forwarded, which is right too.
func TestAListDoesNotWaitForSlowCallersOfEarlierOnes(t *testing.T) {
	inWorld(t, 0, false, func(w *world) {
		list := func() (served bool, took time.Duration) {
			time.Sleep(2 * snapshotLife)
			began, answer := time.Now(), make(chan *Snapshot, 1)
			w.feed.Snapshot(Read{}, func(s *Snapshot) { answer <- s })
			snapshot := <-answer
			snapshot.release()
			return snapshot != nil, time.Since(began)
		}
		if served, took := list(); !served || took > time.Second {
			w.t.Errorf("with room, a list took %v, and was served: %t", took, served)
		}
		time.Sleep(2 * snapshotLife)
		if s := w.feed.server; !s.countSnapshot(s.Bytes) { // as slow callers hold
			w.t.Fatal("the snapshots' memory is not free")
		}
		var held error
		if _, took := list(); took > roomPatience+time.Second {
			w.t.Errorf("a list took %v", took)
		} else if took > time.Second {
			held = fmt.Errorf("a list waited for %v", took)
		}
		knownbug.Shows(w.t, "a few slow readers hold up everybody's served lists", held)
	})
}
