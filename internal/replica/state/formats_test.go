package state

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/klauspost/compress/s2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func storedValue(i int) []byte {
	return fmt.Appendf(bytes.Repeat([]byte("xyxxyyxyxxxyyyxyxy"), 5), "%d", i)
}

func (s *shard) expectStoredValues(n int) {
	s.Helper()
	_, kvs := s.page(shardapi.OpRange, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	same(s, "keys", len(kvs), n)
	for i, kv := range kvs {
		same(s, string(kv.Key), kv.Value, storedValue(i))
	}
}

// Older builds compressed an entry's commands as one block. A field that no put has must not pass for a packed value.
func TestACompressedEntryStillApplies(t *testing.T) {
	s := newShard(t)
	var commands []byte
	for i := range 50 {
		put := putCommand(fmt.Sprintf("%03d", i), storedValue(i), 0).Body
		put = append(put, 7<<3|2, 1, 'x')
		commands = append(append(commands, 0, 0, 0, byte(shardapi.OpPut), byte(len(put))), put...)
	}
	same(t, "error", s.Apply(append([]byte{2, 0}, s2.Encode(nil, commands)...), nil), nil)
	s.expectStoredValues(50)
}

// The files are never made again. The snapshot has an open dictionary and one that is not, and the entry is a split one.
func TestStoredPackedValuesStillOpen(t *testing.T) {
	snapshot, err := os.ReadFile("testdata/packed.state")
	same(t, "error", err, nil)
	entry, err := os.ReadFile("testdata/packed.entry")
	same(t, "error", err, nil)
	s := newShard(t)
	s.restore(snapshot)
	same(t, "format", entry[0], splitEntry)
	same(t, "error", s.Apply(entry, nil), nil)
	s.expectStoredValues(100)
	same(t, "dictionaries", len(s.Dictionaries()), openDictionaries+1)
}
