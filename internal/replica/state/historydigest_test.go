package state

import (
	"fmt"
	"testing"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func (s *shard) historyDigest() HistoryDigest {
	d, _ := s.DigestHistory(0)
	return d
}

func shardWithHistory(t testing.TB, values ...string) *shard {
	s := newShard(t)
	for _, value := range values {
		s.put("key", []byte(value), 0)
	}
	return s
}

func TestADigestOfHistoryShowsAVersionThatWasReplaced(t *testing.T) {
	for name, prepare := range map[string]func(*shard){
		"as written":         func(*shard) {},
		"restored":           func(s *shard) { s.restore(s.save(s.Snapshot())) },
		"as a previous only": func(s *shard) { s.compact(2) },
	} {
		t.Run(name, func(t *testing.T) {
			leader, sound, odd := shardWithHistory(t, "right", "last"), shardWithHistory(t, "right", "last"), shardWithHistory(t, "wrong", "last")
			prepare(sound)
			prepare(odd)
			leader.put("other", nil, 0)
			same(t, "the keys' digest shows it", leader.Contradicts(odd.digest()), false)
			same(t, "the sound one is doubted", leader.ContradictsHistory(sound.historyDigest()), false)
			same(t, "the odd one is doubted", leader.ContradictsHistory(odd.historyDigest()), true)
		})
	}
}

func TestAStretchThatAStoreLacksIsNotJudged(t *testing.T) {
	leader, odd := shardWithHistory(t, "right"), shardWithHistory(t, "wrong", "last")
	same(t, "doubted ahead of the leader", leader.ContradictsHistory(odd.historyDigest()), false)
	leader.compact(leader.put("key", []byte("last"), 0))
	same(t, "doubted in the grace", leader.ContradictsHistory(odd.historyDigest()), true)
	leader.pass(compactionGrace)
	same(t, "doubted after the grace", leader.ContradictsHistory(odd.historyDigest()), false)
}

func BenchmarkDigestHistory(b *testing.B) {
	const changes, keys = 400_000, 50_000
	s, value := newShard(b), make([]byte, 400)
	for i := range changes {
		s.put(fmt.Sprint("/registry/leases/kube-node-lease/node-", i*7919%keys), value, 0)
	}
	for b.Loop() {
		s.historyDigest()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*changes), "ns/change")
}

func TestALongHistoryIsDigestedInStretchesOfWholeRevisions(t *testing.T) {
	leader, follower := newShard(t), newShard(t)
	for _, s := range []*shard{leader, follower} {
		for i := range 100 {
			s.put(fmt.Sprint("key-", i), nil, 0)
		}
		s.do(shardapi.OpDeleteRange, etcdwire.AppendBytes(etcdwire.AppendBytes(nil, 1, []byte("k")), 2, []byte("l")), shardapi.OK)
		s.put("key-0", nil, 0)
	}
	var ends []int64
	for from := int64(2); from <= follower.Stats().Revision; from = ends[len(ends)-1] + 1 {
		x, _ := follower.beginDetachedRead(nil)
		sum, through := x.reader.Digest(from, x.revision, 60)
		x.endRead()
		same(t, "doubted", leader.ContradictsHistory(HistoryDigest{from, through, sum}), false)
		ends = append(ends, through)
	}
	same(t, "the stretches' ends", ends, []int64{61, 102, 103})
}
