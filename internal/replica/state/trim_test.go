package state

import (
	"bytes"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// backUp saves the shard as a backup does.
func (s *shard) backUp() []byte {
	s.Helper()
	p := s.Snapshot()
	same(s, "error", p.TrimDictionaries(func() error { return nil }), nil)
	return s.save(p)
}

func TestABackupHasOnlyTheTextThatItsValuesTake(t *testing.T) {
	const common, secret = "what every value of this kind begins with, at such a length that it is worth packing, ", "password=correct-horse-battery"
	s, sample := newShard(t), packing.Sample{Value: []byte(common + secret)}
	d := packing.Learn([]packing.Sample{sample, sample})
	s.do(shardapi.OpAddDictionary, d.Bytes(), shardapi.OK)
	s.expect(s.apply(packed(putCommand("a", []byte(common+"1"), 0), d))[0], shardapi.OK)
	get := func(s *shard) string {
		return answer(s.Read(shardapi.OpRange, encode(&pb.RangeRequest{Key: []byte("a")}), nil))
	}

	for newer := range openDictionaries + 1 { // until it is no longer open
		whole, backup := s.save(s.Snapshot()), s.backUp()
		same(t, "the secret in a snapshot", bytes.Contains(whole, []byte("horse")), true)
		same(t, "the secret in a backup", bytes.Contains(backup, []byte("horse")), false)
		same(t, "an unused dictionary in a backup", bytes.Contains(backup, []byte("the text of dictionary")), false)
		restored := newShard(t)
		restored.restore(backup)
		same(t, fmt.Sprint("the value, with newer dictionaries: ", newer), get(restored), get(s))
		s.addDictionary(newer)
	}
}
