package replica

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestEntriesDecodedAheadHaveTheSameEffect(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	noise := make([]byte, 100_000)
	for i := range noise {
		noise[i] = byte(random.IntN(256) * (i / 100 % 2)) // so that it is compressed
	}
	plain, ahead := state.New(), state.New()
	defer plain.Close()
	defer ahead.Close()
	var d decoder
	decodedAhead := 0
	for range 40 {
		entries := make([]*raftpb.Entry, 1+random.IntN(2)*random.IntN(150))
		for i := range entries {
			size := []int{0, 10, 7000, 7000, 7000, 90_000}[random.IntN(6)]
			if entries[i] = new(raftpb.Entry); size > 0 {
				body, _ := proto.Marshal(&pb.PutRequest{Key: []byte(strconv.Itoa(random.IntN(50))), Value: noise[random.IntN(1000):][:size]})
				entries[i].Data = state.EncodeEntry(time.Second, shardapi.Command{Op: shardapi.OpPut, Body: body}.Append(nil))
			}
		}
		d.expect([]applyJob{{ApplyJob: consensus.ApplyJob{Entries: entries}}})
		for _, e := range entries {
			decoded := d.take()
			if len(e.GetData()) == 0 {
				continue
			}
			err := plain.Apply(e.GetData(), nil)
			if decoded == nil {
				err = errors.Join(err, ahead.Apply(e.GetData(), nil))
			} else {
				err = errors.Join(err, ahead.ApplyDecoded(decoded, nil))
				decodedAhead++
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	if want, got := plain.Read(shardapi.OpHashKV, nil, nil), ahead.Read(shardapi.OpHashKV, nil, nil); !reflect.DeepEqual(got, want) || decodedAhead < 500 {
		t.Errorf("with %d entries decoded ahead, got %+v, want %+v", decodedAhead, got, want)
	}
}
