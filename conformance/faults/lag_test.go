package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	switches "example.com/keyspace.git/internal/replica/faults"
)

// pour offers the shard so many bytes a second for a while, and does not mind what becomes of them.
func (s *stage) pour(bytesPerSecond int, d time.Duration) {
	const valueBytes = 64 << 10
	ctx, cancel := context.WithTimeout(s.t.Context(), d)
	defer cancel()
	var writing sync.WaitGroup
	client, due := s.Client(s.shard), time.Tick(time.Second*valueBytes/time.Duration(bytesPerSecond))
	for n := 0; ctx.Err() == nil; n++ {
		<-due
		writing.Go(func() {
			value := make([]byte, valueBytes)
			_, _ = rand.Read(value) // it never fails
			_, _ = client.Put(ctx, fmt.Sprintf("/registry/%s/ballast/%d", s.shard, n), string(value))
		})
	}
	writing.Wait()
}

// Every message is late, as on machines that are starved of CPU. Nothing has failed, so the shard must settle and serve.
func TestSlowNetworkKeepsItsLeader(t *testing.T) {
	play(t, layout{proxied: true, rate: 50, long: true}, func(s *stage) {
		s.delay(300 * time.Millisecond)
		for range 3 {
			s.serves()
		}
		term := s.replica(s.leader()).Term
		s.seamlessly(func() { time.Sleep(5 * time.Second) })
		if now := s.replica(s.leader()).Term; now != term {
			s.t.Errorf("the term went from %d to %d", term, now)
		}
		s.delay(0)
	})
}

// Round trips outlast the longest election timeout, and then the links' own. That leaves nothing behind.
func TestShardReturnsWithItsNetwork(t *testing.T) {
	play(t, layout{proxied: true, rate: 50, long: true}, func(s *stage) {
		for _, delay := range []time.Duration{1500 * time.Millisecond, 5 * time.Second} {
			s.delay(delay)
			time.Sleep(20 * time.Second)
			s.delay(0)
			mended := s.load.Now()
			s.servesEverywhere()
			s.t.Logf("after delays of %v, serving again in %v", delay, s.load.Now()-mended)
		}
	})
}

// A follower's disk takes half of a flood. Left to itself it would be 12 s behind when it is needed.
func TestSlowFollowerDoesNotDelayAFailover(t *testing.T) {
	play(t, layout{shard: "events"}, func(s *stage) {
		cast := s.cast()
		s.flip(cast[2], switches.SlowWrite)
		s.pour(switches.SlowWriteRate*7/4, 12*time.Second)
		leader, killedAt := s.leader(), s.load.Now()
		s.kill(leader)
		s.serves()
		if took := s.load.Now() - killedAt; took > 6*time.Second {
			s.t.Errorf("the shard took %v to serve again", took)
		} else {
			s.t.Logf("serving again after %v", took)
		}
		s.flip(cast[2])
		s.start(leader)
	})
}
