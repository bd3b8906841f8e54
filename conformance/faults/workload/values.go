package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.com/keyspace.git/conformance/faults/history"
)

const (
	// valueBytes is about the size of a node's lease.
	valueBytes = 544
	// Values from firstBulkyID on are longer, by anything up to mostExtraBytes.
	firstBulkyID, mostExtraBytes = 1 << 40, 16 << 10
	// From firstPackableID on, most of a value is the same as in the others of its run of IDs.
	firstPackableID, alikeIDs = 1 << 41, 4000
	// From firstVariedID on, values are of many kinds and sizes.
	firstVariedID = 1 << 42
	// tinyKeys precedes the ID in a key whose value is too short to hold it.
	tinyKeys = "/tiny/"
)

// valueOf returns an ID, followed by bytes that only that ID and key give.
func valueOf(key string, id int64) []byte {
	size, noise := valueBytes, rand.NewPCG(uint64(id), 0)
	b := binary.BigEndian.AppendUint64(nil, uint64(id))
	switch {
	case strings.Contains(key, tinyKeys):
		return b[8-noise.Uint64()%8:]
	case id >= firstVariedID:
		return appendVaried(b, key, id, rand.New(noise))
	case id >= firstBulkyID:
		size += int(noise.Uint64() % mostExtraBytes)
	}
	for shared := rand.NewPCG(uint64(id/alikeIDs), 1); len(b) < size; {
		word, alike := noise.Uint64(), shared.Uint64()
		if id >= firstPackableID && word%8 != 0 {
			word = alike
		}
		b = binary.BigEndian.AppendUint64(b, word)
	}
	return b
}

// appendVaried mostly makes text that is like other recent values, and has the key in it.
func appendVaried(b []byte, key string, id int64, dice *rand.Rand) []byte {
	size := 300 + dice.IntN(1500)
	switch odds := dice.IntN(2000); {
	case odds == 0:
		size = 1<<20 + dice.IntN(400<<10)
	case odds < 10:
		size = 1<<(15+dice.IntN(3)) - 2 + dice.IntN(5)
	case odds < 300:
		size = max(8, 1<<(3+dice.IntN(11))-2+dice.IntN(5))
	}
	fields, kind := rand.New(rand.NewPCG(uint64(id/alikeIDs), 2)), dice.IntN(16)
	for len(b) < size {
		switch kind {
		case 0:
			b = binary.BigEndian.AppendUint64(b, dice.Uint64())
		case 1:
			b = append(b, bytes.Repeat([]byte{byte(id % 3 * 0xff / 2)}, size)...)
		case 2:
			b = append(b, key[dice.IntN(len(key)):]...)
		case 3:
			from := dice.IntN(len(b))
			b = append(append(b, b[from:min(len(b), from+dice.IntN(600))]...), byte(dice.Uint32()))
		default:
			field := fmt.Sprintf(`"field-%x":"%x",`, fields.Uint32(), fields.Uint64())
			b = append(b, []string{"", key, strconv.Itoa(dice.Int()), field}[min(3, dice.IntN(60))]...)
		}
	}
	return b[:size]
}

// facts are what a version has beside its value. They must be the same each time that it is shown.
type facts struct{ revision, created, count, lease int64 }

func (r *Run) version(kv *mvccpb.KeyValue) history.Version {
	v := history.Version{Key: string(kv.Key), ID: -1, Revision: kv.ModRevision}
	var id int64
	if _, digits, tiny := strings.Cut(v.Key, tinyKeys); tiny {
		id, _ = strconv.ParseInt(digits, 10, 64) // a damaged key is not in the log
	} else if len(kv.Value) >= 8 {
		id = int64(binary.BigEndian.Uint64(kv.Value))
	}
	if id > 0 && bytes.Equal(kv.Value, valueOf(v.Key, id)) {
		now := facts{kv.ModRevision, kv.CreateRevision, kv.Version, kv.Lease}
		// A write that has run twice is left for the history to name.
		if first, _ := r.facts.LoadOrStore(id, now); first == now || first.(facts).revision != now.revision {
			v.ID = id
		}
	}
	return v
}
