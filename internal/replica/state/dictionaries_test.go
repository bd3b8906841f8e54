package state

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/testkit/randomreq"
	"example.com/keyspace.git/internal/wire/brief"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// addDictionary gives the shard one that is like no other with another number.
func (s *shard) addDictionary(number int) *packing.Dictionary {
	s.Helper()
	sample := packing.Sample{Value: fmt.Appendf(nil, "xyxxyyxyxxxyyyxyxy, the text of dictionary %d, and more", number)}
	d := packing.Learn([]packing.Sample{sample, sample, {Value: []byte("xyyxxxyxyyyx")}})
	s.do(shardapi.OpAddDictionary, d.Bytes(), shardapi.OK)
	return d
}

// packed returns a command as a router with that dictionary would send it.
func packed(c shardapi.Command, d *packing.Dictionary) shardapi.Command {
	var r etcdwire.Request
	if isKeyValueWrite(c.Op) && r.Parse(c.Op, c.Body) == nil && r.FirstPut() != nil {
		if value, ok := d.Pack(nil, r.FirstPut().Key, r.FirstPut().Value); ok {
			c.Packed = value
			c.Body, _ = etcdwire.AppendWithout(nil, c.Body, r.FirstPut().Value)
		}
	}
	return c
}

// readUnpacking reads as a router does that holds some dictionaries.
func (s *shard) readUnpacking(set packing.Set, op shardapi.Op, body []byte) shardapi.Reply {
	s.Helper()
	if op != shardapi.OpChanges && !op.AnswersWithPage() {
		set = nil
	}
	reply, err := s.ReadFor(Asker{Dictionaries: set.IDs(), Brief: true, Edits: true}, op, body, nil), error(nil)
	switch {
	case reply.Code != shardapi.OK || set == nil && op != shardapi.OpChanges:
	case op == shardapi.OpChanges:
		changes, _ := shardapi.ParseChanges(reply.Body)
		changes.Events, err = brief.Expand(make([]byte, 0, brief.PlainSize(changes.Events)), changes.Events, set, nil)
		reply.Body = changes.Append(nil)
	default:
		page, _ := shardapi.ParsePage(reply.Body)
		page.KVs, err = etcdwire.UnpackKeyValues(nil, page.KVs, set)
		reply.Body = page.Append(nil)
	}
	same(s, "error", err, nil)
	return reply
}

// answer is the part of a reply that a client sees.
func answer(r shardapi.Reply) string { return fmt.Sprintf("%d at %d: %q", r.Code, r.Revision, r.Body) }

// One shard gets every value plain. The other gets them packed with ever new dictionaries, and is
// restored from its snapshots. Compares, sorts, hashes, lists, changes and duplicates must come out alike.
func TestPackingChangesNoAnswer(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r, plain, packs := randomreq.New(seed), newShard(t), newShard(t)
			all, packedValues, seq := packing.Set{packs.addDictionary(0)}, 0, uint64(0)
			if seed%2 == 1 {
				packs.ahead = new(DecodedEntry)
			}
			for round := range 500 {
				if r.OneIn(15) {
					all = append(all, packs.addDictionary(round+1))
					plain.apply()
				}
				commands := []shardapi.Command{{Session: 1, Op: shardapi.OpOpenSession}}
				sent := slices.Clone(commands)
				for range r.IntN(1 << r.IntN(6)) {
					seq++
					c := shardapi.Command{Session: 1, Seq: seq, Floor: max(seq, 40) - 40}
					c.Op, c.Body = randomWrite(r)
					commands, sent = append(commands, c), append(sent, packed(c, all[max(0, len(all)-1-r.IntN(openDictionaries))]))
					packedValues += min(len(sent[len(sent)-1].Packed), 1)
				}
				plain.now += time.Duration(r.Int64N(int64(time.Second)))
				packs.now = plain.now
				for range 1 + r.IntN(2) {
					got := packs.apply(sent...)
					for i, want := range plain.apply(commands...) {
						same(t, "reply", answer(got[i]), answer(want))
					}
				}
				if r.Revision = plain.Stats().Revision; r.OneIn(40) {
					packs.restore(packs.save(packs.Snapshot()))
				}
				op, body := randomRead(r)
				same(t, fmt.Sprint("read ", op), answer(packs.readUnpacking(all[r.IntN(len(all)):], op, body)), answer(plain.Read(op, body, nil)))
			}
			packs.restore(packs.backUp())
			for range 100 {
				op, body := randomRead(r)
				same(t, fmt.Sprint("from a backup, read ", op), answer(packs.readUnpacking(all, op, body)), answer(plain.Read(op, body, nil)))
			}
			if packedValues < 50 {
				t.Errorf("only %d values were packed", packedValues)
			}
		})
	}
}

func TestADictionaryLastsAsLongAsItsValues(t *testing.T) {
	s, value := newShard(t), bytes.Repeat([]byte("xy"), 500)
	first := s.addDictionary(0)
	s.expect(s.apply(packed(putCommand("k", value, 0), first))[0], shardapi.OK)
	if stored := s.Stats().LiveBytes; stored > 100 {
		t.Errorf("the value counts as %d bytes", stored)
	}
	for i := range openDictionaries + 1 {
		s.addDictionary(1 + i)
	}
	s.expect(s.apply(packed(putCommand("late", value, 0), first))[0], shardapi.NoDictionary)

	s.put("k", nil, 0)
	s.pass(memorySettleTime)
	s.restore(s.save(s.Snapshot()))
	same(t, "the replaced value", s.events(3)[0].PrevKv.Value, value)
	same(t, "dictionaries while history needs the first", len(s.Dictionaries()), openDictionaries+1)

	s.compact(s.put("other", nil, 0))
	s.pass(compactionGrace)
	s.pass(memorySettleTime)
	same(t, "dictionaries afterwards", len(s.Dictionaries()), openDictionaries)
}

func TestLoadedValuesMayBePacked(t *testing.T) {
	s := newShard(t)
	s.do(shardapi.OpBeginLoad, []byte("load"), shardapi.OK)
	load := func(d *packing.Dictionary, want shardapi.Code) {
		kv := etcdwire.KeyValue{Key: []byte("k"), Create: 70, Mod: 90, Version: 3}
		kv.Value, kv.Packed = d.Pack(nil, kv.Key, storedValue(0))
		s.do(shardapi.OpLoad, shardapi.Load{KVs: kv.Append(nil, 2)}.Append(nil), want)
	}
	load(newShard(t).addDictionary(1), shardapi.NoDictionary)
	load(s.addDictionary(0), shardapi.OK)
	s.do(shardapi.OpEndLoad, []byte{0}, shardapi.OK)
	s.restore(s.save(s.Snapshot()))
	s.expectStoredValues(1)
	_, kvs := s.page(shardapi.OpRange, &pb.RangeRequest{Key: []byte("k")})
	same(t, "revision", kvs[0].ModRevision, int64(90))
}

func TestRepliesAreBoundedByTheirPlainSize(t *testing.T) {
	s, value := newShard(t), make([]byte, 300<<10)
	set := packing.Set{s.addDictionary(0)}
	put := packed(putCommand("k", value, 0), set[0])
	for i := range MaxResponseBytes/len(value) + 1 {
		put.Body = encode(&pb.PutRequest{Key: fmt.Append(nil, "k", i)})
		s.expect(s.apply(put)[0], shardapi.OK)
	}
	page, _ := shardapi.ParsePage(s.readUnpacking(set, shardapi.OpRange, encode(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})).Body)
	same(t, "items of a page", page.Items, int64(shardapi.PageBytes/len(value)))
	request := shardapi.ChangesRequest{From: 2, Ranges: []shardapi.KeyRange{{}}, MaxBytes: len(value)}
	changes, _ := shardapi.ParseChanges(s.readUnpacking(set, shardapi.OpChanges, request.Append(nil)).Body)
	same(t, "end of the changes", changes.Through, int64(2))

	s.do(shardapi.OpDeleteRange, encode(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, PrevKv: true}), shardapi.ResponseTooLarge)
	deleted := s.do(shardapi.OpDeleteRange, encode(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}), shardapi.OK).Revision
	s.expect(s.readUnpacking(set, shardapi.OpChanges, allChanges(deleted)), shardapi.ResponseTooLarge)
}

func TestAValueThatDoesNotUnpackIsNeverSent(t *testing.T) {
	s := newShard(t)
	put := packed(putCommand("k", make([]byte, 500), 0), s.addDictionary(0))
	put.Packed = put.Packed[:len(put.Packed)-1]
	s.apply(put)
	s.expect(s.Read(shardapi.OpRange, encode(&pb.RangeRequest{Key: []byte("k")}), nil), shardapi.Malformed)
	s.do(shardapi.OpPut, encode(&pb.PutRequest{Key: []byte("k"), PrevKv: true}), shardapi.Unknown)
	s.expect(s.Read(shardapi.OpRange, encode(&pb.RangeRequest{Key: []byte("k")}), nil), shardapi.OK)
}

func TestSamplesAreRecentLiveValues(t *testing.T) {
	s := newShard(t)
	d := s.addDictionary(0)
	value := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 100) }
	for i := range 1000 {
		s.apply(packed(putCommand(fmt.Sprint(i%600), value(i), 0), d))
	}
	samples := s.Sample(1 << 20)
	same(t, "samples", len(samples), 600)
	same(t, "the first", samples[0], packing.Sample{Key: []byte("399"), Value: value(999)})
	same(t, "samples within a limit", len(s.Sample(1000)), 10)
}

func TestNoDictionaryLearnsASecret(t *testing.T) {
	s := newShard(t)
	const before, after = "the text with which every object begins; ", "; and the text with which each one ends"
	for i := range 200 {
		s.apply(putCommand(fmt.Sprint("/cluster-a/configmaps/shop/", i), fmt.Append(nil, before, "colour=", i, after), 0))
		s.apply(putCommand(fmt.Sprint("/cluster-a/secrets/shop/", i), fmt.Append(nil, before, "password=", i, after), 0))
	}
	learned := packing.Learn(s.Sample(1 << 20)).Bytes()
	same(t, "the dictionary has a ConfigMap's text", bytes.Contains(learned, []byte("colour")), true)
	same(t, "the dictionary has a Secret's text", bytes.Contains(learned, []byte("password")), false)
}
