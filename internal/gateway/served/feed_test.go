package served

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/watchlog"
)

type idleReader struct{}

func (idleReader) Wake() {}

func TestASilentFeedEndsItsWatchesAfterAMinuteAndIsThenDropped(t *testing.T) {
	testFeedEndsItsWatches(t, time.Minute, func(f *Feed) { markNow(&f.aliveAt) })
}

func TestAnOpenFeedWithNoProofEndsItsWatchesAfterFiveMinutes(t *testing.T) {
	testFeedEndsItsWatches(t, 5*time.Minute, func(f *Feed) {
		f.aliveAt.Store(new(time.Now().Add(time.Hour)))
		markNow(&f.doubtedSince)
	})
}

func testFeedEndsItsWatches(t *testing.T, after time.Duration, prepare func(*Feed)) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{Options: Options{Room: room.New(1<<20, 0), Bytes: 1 << 20, Log: slog.New(slog.DiscardHandler)}}
		f := &Feed{feedKey: feedKey{selection: selection{resource: resources[0]}}, server: s, log: watchlog.New(1, false), wantedAt: time.Now()}
		s.feeds = map[feedKey]*Feed{f.feedKey: f}
		var cursor watchlog.Cursor
		f.log.Join(&cursor, idleReader{}, "", 1)
		prepare(f)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go f.tend(ctx)
		dismissedAfter := func(wait time.Duration) bool {
			time.Sleep(wait)
			f.mu.Lock()
			defer f.mu.Unlock()
			return cursor.Dismissed()
		}
		if dismissedAfter(after-1500*time.Millisecond) || !dismissedAfter(3*time.Second) {
			t.Errorf("the watch did not end after %v", after)
		}
		f.mu.Lock()
		cursor.Leave()
		f.mu.Unlock()
		time.Sleep(historyAge)
		if stats := s.Stats(); stats.BrokenFeeds+stats.Feeds != 0 {
			t.Error("a feed that nobody wants is kept")
		}
	})
}
