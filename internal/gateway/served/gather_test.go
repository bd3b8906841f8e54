package served

import (
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/watchlog"
	"example.com/keyspace.git/internal/gateway/watchstream"
)

// A timedReader notes the milliseconds at which it is woken.
type timedReader struct {
	began time.Time
	woken []int64
}

func (r *timedReader) Wake() { r.woken = append(r.woken, time.Since(r.began).Milliseconds()) }

func TestChangesThatFollowEachOtherShareARound(t *testing.T) {
	for name, c := range map[string]struct {
		byName          bool
		watches, bytes  int
		changes, rounds []int64
	}{
		"apart":            {watches: 5000, bytes: 100, changes: []int64{0, 150, 300}, rounds: []int64{0, 150, 300}},
		"close":            {watches: 5000, bytes: 100, changes: []int64{0, 10, 90, 130, 350}, rounds: []int64{0, 100, 200, 350}},
		"to fewer watches": {watches: 200, bytes: 100, changes: []int64{0, 10, 15, 90}, rounds: []int64{0, 20, 90}},
		"to a few":         {watches: 5, bytes: 100, changes: []int64{0, 0, 1}, rounds: []int64{0, 0, 1}},
		"large":            {watches: 5000, bytes: turnBytes / 2, changes: []int64{0, 10, 20, 30}, rounds: []int64{0, 20, 100}},
		"of one object":    {byName: true, watches: 5000, bytes: 100, changes: []int64{0, 10, 20}, rounds: []int64{0, 10, 20}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &Server{Options: Options{Room: room.New(1<<20, 0), Bytes: 1 << 20}}
				f := &Feed{feedKey: feedKey{selection: selection{resource: &resource{byName: c.byName}}}, server: s, log: watchlog.New(1, c.byName)}
				reader := &timedReader{began: time.Now()}
				f.log.Join(new(watchlog.Cursor), reader, objectKey("", ""), 1)
				for range c.watches - 1 {
					f.log.Join(new(watchlog.Cursor), idleReader{}, objectKey("", ""), 1)
				}
				for i, at := range c.changes {
					time.Sleep(time.Duration(at)*time.Millisecond - time.Since(reader.began))
					event := watchstream.Event{Type: watch.Modified}
					event.ResourceVersion = []byte(strconv.Itoa(2 + i))
					if err := f.record(event, make([]byte, c.bytes)); err != nil {
						t.Fatal(err)
					}
				}
				time.Sleep(time.Second)
				f.mu.Lock()
				defer f.mu.Unlock()
				if !slices.Equal(reader.woken, c.rounds) {
					t.Errorf("the rounds are at %v ms, not %v", reader.woken, c.rounds)
				}
			})
		})
	}
}
