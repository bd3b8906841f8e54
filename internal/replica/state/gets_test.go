package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const passed, tooLarge = "passed", "too large"

// getTogether returns each key's response.
func (s *shard) getTogether(keys ...string) (responses []string) {
	var body []byte
	for _, key := range keys {
		body = codec.AppendBytes(body, key)
	}
	answers := codec.NewReader(s.expect(s.Read(shardapi.OpGets, body, nil), shardapi.OK).Body)
	if answers.Len() > shardapi.PageBytes {
		s.Errorf("the reply has %d bytes", answers.Len())
	}
	for _, key := range keys {
		response, code := etcdwire.AppendGetResponse(nil, &answers, []byte(key), nil)
		switch code {
		case shardapi.OK:
		case shardapi.Underpriced:
			response = []byte(passed)
		case shardapi.ResponseTooLarge:
			response = []byte(tooLarge)
		default:
			s.Fatalf("%q got code %d", key, code)
		}
		responses = append(responses, string(response))
	}
	return responses
}

func (s *shard) getAlone(key string) string {
	page, _ := shardapi.ParsePage(s.expect(s.Read(shardapi.OpRange, encode(&pb.RangeRequest{Key: []byte(key)}), nil), shardapi.OK).Body)
	return string(etcdwire.AppendInt(page.KVs, 4, page.Count))
}

func TestGetsTogetherAnswerAsEachAlone(t *testing.T) {
	s, random := newShard(t), rand.New(rand.NewPCG(1, 2))
	anyKey := func() string { return fmt.Sprint("k", random.IntN(20000)) }
	for round := range 100 {
		var keys, want []string
		for range 1 + random.IntN(100) {
			key := anyKey()
			keys, want = append(keys, key), append(want, s.getAlone(key))
		}
		same(t, "responses", s.getTogether(keys...), want)
		var writes []shardapi.Command
		for range 3 * round {
			writes = append(writes, putCommand(anyKey(), make([]byte, random.IntN(300)), 0),
				shardapi.Command{Op: shardapi.OpDeleteRange, Body: encode(&pb.DeleteRangeRequest{Key: []byte(anyKey())})})
		}
		s.apply(writes...)
	}
}

func TestGetsPassWhatWouldHoldOthersUp(t *testing.T) {
	s := newShard(t)
	s.put("fenced", nil, 0)
	s.put("large", make([]byte, CheapReadWork), 0)
	s.put("middling", make([]byte, CheapReadWork/2), 0)
	s.do(shardapi.OpFence, shardapi.Fence{Keys: shardapi.KeyRange{Start: []byte("f"), End: []byte("g")}, Level: shardapi.NoAccess}.Append(nil), shardapi.OK)
	same(t, "responses", s.getTogether("fenced", "fenced and absent", "large", "middling"), []string{passed, passed, tooLarge, s.getAlone("middling")})
	same(t, "past a page", slices.Compact(s.getTogether(slices.Repeat([]string{"middling"}, 100)...)), []string{s.getAlone("middling"), passed})
}
