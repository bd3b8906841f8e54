package shardclient

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestPagesOfEverySizeUnpackWhole(t *testing.T) {
	set, random := packing.Set{packing.Learn(nil)}, rand.NewChaCha8([32]byte{})
	plain, packed := shardapi.Page{Next: []byte("next")}, shardapi.Page{Next: []byte("next")}
	for i := range 600 {
		kv := etcdwire.KeyValue{Key: fmt.Append(nil, i), Value: make([]byte, 1000+i), Mod: 2, Version: 1}
		_, _ = random.Read(kv.Value[:i%7*200%1000]) // it never fails
		plain.KVs = kv.Append(plain.KVs, 2)
		if value, ok := set[0].Pack(nil, kv.Key, kv.Value); ok {
			kv.Value, kv.Packed = value, true
		}
		if packed.KVs = kv.Append(packed.KVs, 2); i%23 > 0 {
			continue
		}
		reply := shardapi.Reply{Body: packed.Append(nil)}
		if got, _ := unpack(shardapi.OpRange, reply, set); !bytes.Equal(got.Body, plain.Append(nil)) {
			t.Fatalf("a page of %d values differs", i+1)
		}
		if got, _ := unpack(shardapi.OpRange, reply, packing.Set{packing.Learn([]packing.Sample{{Value: []byte("aaaabbc")}})}); got.Code == shardapi.OK {
			t.Fatalf("a page of %d values was unpacked without its dictionary", i+1)
		}
	}
}
