package stripes

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

const modelPageBytes = 8 << 10

// A modelFeed reads as a router's feed does, and compares each page with the shard's history.
type modelFeed struct {
	t      *testing.T
	shard  *modelShard
	client *Client
	head   atomic.Int64
	gate   atomic.Pointer[chan struct{}]
	kept   []func() // each checks a page, and lets go of it
}

// startFeed returns a feed that reads until the test ends. If hurried is set, its reads are often called off, or made without a wait.
func startFeed(t *testing.T, m *modelShard, hurried bool) *modelFeed {
	f := &modelFeed{t: t, shard: m, client: m.connect()}
	f.head.Store(1)
	var reading sync.WaitGroup
	reading.Go(func() {
		for t.Context().Err() == nil {
			f.read(hurried)
		}
	})
	t.Cleanup(func() {
		reading.Wait()
		f.client.Close()
		time.Sleep(time.Minute) // for the frames on their way
	})
	return f
}

func (f *modelFeed) read(hurried bool) {
	request := shardapi.ChangesRequest{From: f.head.Load() + 1, Ranges: []shardapi.KeyRange{{}}, MaxBytes: modelPageBytes, Wait: followFor, Follow: true}
	patience := time.Minute
	if hurried {
		patience = time.Duration(1+f.shard.draw(400)) * time.Millisecond
		switch f.shard.draw(8) {
		case 0:
			request.Wait, request.Follow = 0, false
		case 1:
			request.PrevKV = true // which needs another tail
		}
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), patience)
	defer cancel()
	reply := f.client.Read(ctx, shardclient.Read{Op: shardapi.OpChanges, Body: request.Append(nil), Partial: f.take, InPieces: !hurried || f.shard.draw(4) > 0})
	if reply.Code == shardapi.OK {
		f.take(reply, func() {})
	}
	if !request.Follow {
		pause.For(ctx, time.Millisecond)
	}
}

// take keeps a few pages, and lets go of them in any order. Each must be whole until then.
func (f *modelFeed) take(reply shardapi.Reply, recycle func()) {
	if gate := f.gate.Load(); gate != nil {
		<-*gate
	}
	head := f.head.Load()
	changes, err := shardapi.ParseChanges(reply.Body)
	pieces := [][]byte{changes.Events}
	if reply.Pieces != nil {
		pieces, recycle = reply.Pieces.Events, reply.Pieces.Release
	}
	want := f.shard.between(head, changes.Through)
	check := func() {
		if got := bytes.Join(pieces, nil); err != nil || !bytes.Equal(got, want) || changes.Through > reply.Revision {
			f.t.Errorf("the page after %d and through %d has %d bytes of events, which are not the shard's %d: %v", head, changes.Through, len(got), len(want), err)
		}
	}
	check()
	if f.kept = append(f.kept, func() { check(); recycle() }); len(f.kept) > 8 {
		i := f.shard.draw(len(f.kept))
		f.kept[i]()
		f.kept = slices.Delete(f.kept, i, i+1)
	}
	f.head.Store(max(head, changes.Through))
}

// stall has the feed take no page until the returned function is called.
func (f *modelFeed) stall() (resume func()) {
	gate := make(chan struct{})
	f.gate.Store(&gate)
	return func() { close(gate) }
}

// await returns how long the feed took to reach a revision.
func (f *modelFeed) await(revision int64) time.Duration {
	began := time.Now()
	for synctest.Wait(); f.head.Load() < revision; synctest.Wait() {
		if time.Since(began) > 10*time.Second {
			f.t.Fatalf("the feed is stuck at %d, short of %d", f.head.Load(), revision)
		}
		time.Sleep(100 * time.Microsecond)
	}
	return time.Since(began)
}

func TestAFeedMissesNothingWhateverItsStripesDo(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				stripes := 1 + int(seed%5)
				m := newModelShard(stripes, seed)
				m.failOneIn, m.olderBuild = 20, seed%4 == 0
				f := startFeed(t, m, true)
				for range 1000 {
					stripe := m.draw(stripes)
					switch choice := m.draw(400); {
					case choice == 0:
						time.Sleep(time.Duration(m.draw(3000)) * time.Millisecond)
					case choice == 1:
						time.AfterFunc(time.Duration(m.draw(1500))*time.Millisecond, f.stall())
					case choice == 2:
						m.update(func() { m.down[stripe] = true })
						time.AfterFunc(time.Duration(m.draw(1500))*time.Millisecond, func() { m.update(func() { m.down[stripe] = false }) })
					case choice < 12:
						m.deleteRange()
					default:
						m.write(stripe, m.draw(5) > 0, time.Duration(m.draw(5))*time.Millisecond)
						time.Sleep(time.Duration(m.draw(3)) * time.Millisecond)
					}
				}
				f.await(m.deleteRange())
			})
		})
	}
}

func TestAChangeReachesTheRouterInOneHop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stripes, writes = 4, 400
		m := newModelShard(stripes, 0)
		f := startFeed(t, m, false)
		f.await(m.deleteRange())
		began, slow := time.Now(), 0
		for i := range writes {
			if f.await(m.write(i%stripes, i%3 > 0, 0)) > m.hop {
				slow++
			}
			time.Sleep(m.hop)
		}
		renewals := (stripes + 1) * int(2+time.Since(began)/followFor)
		m.mu.Lock()
		defer m.mu.Unlock()
		if slow > renewals || m.requests > renewals {
			t.Errorf("%d writes took %d requests, and %d needed more than a hop. Only %d renewals should cost either", writes, m.requests, slow, renewals)
		}
	})
}

func TestAStripeThatIsFollowedIsAskedForARangeDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModelShard(3, 0)
		f := startFeed(t, m, false)
		f.await(m.deleteRange())
		if took, most := f.await(m.deleteRange()), urgeAfter+3*m.hop; took > most {
			t.Errorf("it took %v, want %v at most", took, most)
		}
	})
}

func TestQuietStripesAreLeftAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 10
		m := newModelShard(8, 0)
		startFeed(t, m, false).await(m.deleteRange())
		time.Sleep(quietAfter + time.Second)
		m.update(func() { m.requests = 0 })
		time.Sleep(seconds * time.Second)
		m.mu.Lock()
		defer m.mu.Unlock()
		if most := int(seconds*time.Second/followFor) + 1; m.requests > most {
			t.Errorf("there were %d requests, and the frontier needs %d", m.requests, most)
		}
	})
}

func TestCatchUpInAFeedsPlaceIsNotBoundByRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stripes, changes = 5, 10_000
		m := newModelShard(stripes, 0)
		m.hop, m.inFlight = 25*time.Millisecond, 100
		var last int64
		for i := range changes {
			last = m.write(i%stripes, true, 0)
		}
		f := &modelFeed{t: t, shard: m, client: m.connect()}
		defer time.Sleep(time.Minute) // for the frames on their way
		defer f.client.Close()
		began := time.Now()
		for f.head.Store(1); f.head.Load() < last && !t.Failed(); {
			request := shardapi.ChangesRequest{From: f.head.Load() + 1, Ranges: []shardapi.KeyRange{{}}, MaxBytes: modelPageBytes}
			read := shardclient.Read{Op: shardapi.OpChanges, Body: request.Append(nil), MinRevision: last, Bulk: true, ForFeed: true, InPieces: true}
			f.take(f.client.Read(t.Context(), read), func() {})
		}
		asking := 2 * m.hop * changes * modelValueBytes / (stripes * pagesAhead * modelPageBytes)
		if took := time.Since(began); took > asking/4 {
			t.Errorf("it took %v, where asking for each source's room would take %v", took, asking)
		}
	})
}

func TestARouterThatTakesNothingIsSentLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stripes = 3
		m := newModelShard(stripes, 0)
		f := startFeed(t, m, false)
		f.await(m.deleteRange())
		resume := f.stall()
		var last int64
		for i := range 6000 {
			last = m.write(i%stripes, true, 0)
			time.Sleep(time.Millisecond / 2)
		}
		m.update(func() {
			if most := stripes * (pagesAhead + pagesInFlight + 3) * modelPageBytes; m.sentBytes > most {
				t.Errorf("it was sent %d bytes, want %d at most", m.sentBytes, most)
			}
		})
		resume()
		f.await(last)
	})
}
