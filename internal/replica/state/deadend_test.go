package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// Every group is recovered from a random moment, and the ordering group's survivor also has reports that never committed.
func TestARecoveryOfEveryGroupGivesNoRevisionToAnotherWrite(t *testing.T) {
	const stripes, steps = 3, 6
	for seed := range uint64(30) {
		s, dice := newestStripedShard(t, stripes), rand.New(rand.NewPCG(seed, 1))
		seen := map[int64]string{}
		for i := range stripes {
			s.write(i, fmt.Sprint("first", i), 0)
		}
		s.settle()
		survivors, diesAt := make([][]byte, stripes+1), dice.Perm(steps)
		diesAt[0] = diesAt[stripes]
		for step := range steps {
			for i, st := range s.stripes {
				if st.commit(putCommand(fmt.Sprint("key", step, i), nil, 0)); diesAt[i] == step {
					survivors[i] = st.disk()
				}
			}
			if committed := s.disk(); diesAt[stripes] == step {
				for _, i := range dice.Perm(stripes) {
					r := s.stripes[i].report()
					s.do(shardapi.OpReport, r.Append(nil), shardapi.OK)
				}
				if survivors[stripes] = s.disk(); dice.IntN(3) > 0 {
					s.restore(committed)
					s.elect()
				}
			}
			for _, i := range dice.Perm(stripes) {
				s.report(s.stripes[i])
			}
			s.settle()
			s.noteRevisions(seen, seed)
		}
		for i, st := range s.stripes {
			s.recoverStripe(st, survivors[i])
		}
		s.recoverOrder(survivors[stripes])
		s.settle()
		s.noteRevisions(seen, seed)
	}
}

// noteRevisions adds each key to those seen at a revision, and fails if another has had that.
func (s *stripedShard) noteRevisions(seen map[int64]string, seed uint64) {
	for _, st := range s.stripes {
		_, kvs := st.page(shardapi.OpRange, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z")})
		for _, kv := range kvs {
			if other, used := seen[kv.ModRevision]; used && other != string(kv.Key) {
				s.Fatalf("seed %d: revision %d wrote %s, and now %s", seed, kv.ModRevision, other, kv.Key)
			}
			seen[kv.ModRevision] = string(kv.Key)
		}
	}
}
