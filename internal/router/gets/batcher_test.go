package gets

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A heldSource gives each key itself as its value, once it is released. A read's revision is its number.
type heldSource struct {
	release chan struct{}

	mu          sync.Mutex
	reads, keys int64
}

func (s *heldSource) counts() (reads, keys int64) {
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reads, s.keys
}

func (s *heldSource) Borrow(ctx context.Context, q shardclient.Read) (reply shardapi.Reply, _ *link.Buffer) {
	s.mu.Lock()
	for keys := codec.NewReader(q.Body); keys.Len() > 0; s.keys++ {
		reply.Body = etcdwire.AppendFound(reply.Body, etcdwire.KeyValue{Value: keys.Bytes()})
	}
	s.reads++
	reply.Revision = s.reads
	s.mu.Unlock()
	select {
	case <-s.release:
		return reply, nil
	case <-ctx.Done():
		return shardapi.Reply{Code: shardapi.Unknown}, nil
	}
}

type call struct {
	key, value string
	revision   int64
	outcome    chan shardapi.Code
}

func (c *call) Key() []byte                                { return []byte(c.key) }
func (c *call) Tie() presence.Tie                          { return presence.Tie{} }
func (c *call) Canceled() bool                             { return c.key == "canceled" }
func (c *call) Leaves(time.Time)                           {}
func (c *call) Failed(code shardapi.Code, _ time.Duration) { c.outcome <- code }

func (c *call) Found(revision int64, response []byte, _ time.Time) {
	kvs, _ := etcdwire.ParseKeyValues(response)
	c.revision, c.value = revision, string(kvs[0].Value)
	c.outcome <- shardapi.OK
}

func submit(b *Batcher, flow admission.Flow, key any) *call {
	c := &call{key: fmt.Sprint(key), outcome: make(chan shardapi.Code, 1)}
	b.Submit(admission.Ticket{Level: admission.Normal, Flow: flow, Cost: admission.Cost(0)}, c)
	return c
}

func TestGetsShareOnlyReadsThatBeginAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &heldSource{release: make(chan struct{})}
		b, begunBefore := NewBatcher(source, 10000), map[*call]int64{}
		for i := range 1000 {
			reads, _ := source.counts()
			if i <= eagerBatches && reads != int64(i) {
				t.Errorf("%d lone gets made %d reads", i, reads)
			}
			begunBefore[submit(b, 1, i)] = reads
			time.Sleep(gatherFor / 100)
		}
		time.Sleep(gatherFor)
		if reads, keys := source.counts(); reads > eagerBatches+10 || keys != 1000 {
			t.Errorf("%d reads asked for %d keys", reads, keys)
		}
		close(source.release)
		for c, reads := range begunBefore {
			if code := <-c.outcome; code != shardapi.OK || c.value != c.key || c.revision <= reads {
				t.Fatalf("a get after read %d ended with code %d as %+v", reads, code, c)
			}
		}
	})
}

type heldRound struct {
	*heldSource
	begun chan struct{}
}

func (r heldRound) Begun() <-chan struct{} { return r.begun }

func TestABatchTakesGetsUntilItsRoundBeginsAndNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		defer close(release)
		var rounds []heldRound
		b := NewRoundBatcher(func() heldRound { return rounds[len(rounds)-1] }, 10000)
		for range 3 {
			rounds = append(rounds, heldRound{&heldSource{release: release}, make(chan struct{})})
			for i := range 50 {
				submit(b, 1, i) // the first comes before the last round's batch has run
				time.Sleep(gatherFor)
			}
			close(rounds[len(rounds)-1].begun)
		}
		for i, round := range rounds {
			if reads, keys := round.counts(); reads != 1 || keys != 50 {
				t.Errorf("round %d had %d reads of %d keys", i, reads, keys)
			}
		}
	})
}

func TestAQuietFlowPassesTheGetsThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turns = 400
		source := &heldSource{}
		b := NewBatcher(source, turns)
		var flood []*call
		for i := range 5 * turns {
			flood = append(flood, submit(b, 1, i))
		}
		time.Sleep(gatherFor)
		_, flooded := source.counts()
		quiet, canceled := submit(b, 2, "quiet"), submit(b, 2, "canceled")
		time.Sleep(gatherFor)
		if _, keys := source.counts(); flooded > turns*5/4 || keys != flooded+1 || len(canceled.outcome) == 0 {
			t.Errorf("%d of the flood's keys were read, and %d others", flooded, keys-flooded)
		}
		if first, last := <-flood[0].outcome, <-flood[len(flood)-1].outcome; first != shardapi.Unknown || last != shardapi.Refused {
			t.Errorf("with no answer, the first get ended with code %d and the last with %d", first, last)
		}
		<-quiet.outcome
	})
}
