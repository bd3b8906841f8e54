package state

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAReadOfChangesHoldsUpOnlyTheFreeingOfMemory(t *testing.T) {
	s := newShard(t)
	s.put("k", []byte("old"), 0)
	x, _ := s.beginDetachedRead(nil)
	s.compact(s.put("k", []byte("new"), 0))
	s.now += compactionGrace
	s.apply()
	held, behind := s.Stats().HistoryBytes, s.Behind()
	x.endRead()
	s.pass(0)
	same(t, "history beside the read, work left, history afterwards", []any{held, behind, s.Stats().HistoryBytes}, []any{int64(4), true, int64(0)})
}

// Values change their size in each round, so that their old slabs are emptied and given back.
func TestFeedsAreRightWhileMemoryIsFreedAndMoved(t *testing.T) {
	const keys, rounds = 3000, 12
	s := newShard(t)
	valueAt := func(revision int64) []byte {
		return bytes.Repeat([]byte{byte(revision)}, 100+int(revision-2)/keys%3*400+int(revision%2)*200)
	}
	var done atomic.Bool
	var feeds sync.WaitGroup
	for range 2 {
		feeds.Go(func() {
			for last := false; !last; {
				last = done.Load()
				from := max(s.Stats().CompactRevision+1, 2)
				reply := s.Read(shardapi.OpChanges, allChanges(from), nil)
				changes, err := shardapi.ParseChanges(reply.Body)
				if reply.Code == shardapi.Compacted {
					continue
				}
				var response pb.WatchResponse
				s.decode(changes.Events, &response)
				if err != nil || int64(len(response.Events)) != changes.Through+1-from {
					t.Errorf("%d events from %d through %d: %v", len(response.Events), from, changes.Through, err)
				}
				for i, e := range response.Events {
					if at := from + int64(i); !bytes.Equal(e.Kv.Value, valueAt(at)) || at-keys >= 2 && !bytes.Equal(e.PrevKv.GetValue(), valueAt(at-keys)) {
						t.Errorf("the event of revision %d is wrong", at)
						return
					}
				}
			}
		})
	}
	for revision := int64(2); revision < 2+keys*rounds; {
		commands := make([]shardapi.Command, keys/3)
		for i := range commands {
			commands[i] = putCommand(fmt.Sprint((revision-2)%keys), valueAt(revision), 0)
			revision++
		}
		s.compact(s.apply(commands...)[0].Revision)
		s.pass(compactionGrace)
	}
	done.Store(true)
	feeds.Wait()
}
