package state

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAMirrorKeepsRanksInItsSnapshotsUntilTheirHistoryGoes(t *testing.T) {
	s := newestStripedShard(t, 1)
	for _, keys := range []string{"cab", "abc", "ba", "d"} {
		var txn pb.TxnRequest
		for _, key := range keys {
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte{byte(key)}}}})
		}
		s.stripes[0].commit(shardapi.Command{Op: shardapi.OpTxn, Body: encode(&txn)})
		s.settle()
	}
	last := s.Stats().Revision
	read := shardapi.MirrorRead{Stripes: 1, From: 2, Through: last, MaxBytes: 1 << 20, RevisionBytes: 1 << 20}
	changes, err := shardapi.ParseMirrorPage(s.expect(s.stripes[0].Read(shardapi.OpMirrorRead, read.Append(nil), nil), shardapi.OK).Body)
	same(t, "the page's error", err, nil)

	m := &loneStripe{shard: &shard{TB: t, Store: NewMirror(shardapi.Edition{Number: 1, Stripes: 1}, 0)}}
	t.Cleanup(func() { m.Close() })
	begun, opened := shardapi.MirrorPlace{Next: 2, Exact: true}, shardapi.MirrorPlace{Next: last + 1, Exact: true}
	for _, step := range []shardapi.MirrorStep{{Kind: shardapi.BeginMirror, To: begun}, {Kind: shardapi.OpenMirror, From: begun, To: opened, KVs: changes.KVs}} {
		m.commit(shardapi.Command{Op: shardapi.OpMirror, Body: step.Append(nil)})
	}
	m.restore(m.disk())
	same(t, "the mirror's keys", m.Stats().Keys, int64(4))
	ranksFrom := func(from int64) shardapi.Reply {
		return m.Read(shardapi.OpRanks, shardapi.RankRead{From: from, Through: last}.Append(nil), nil)
	}
	page, err := shardapi.ParseRankPage(m.expect(ranksFrom(2), shardapi.OK).Body)
	same(t, "the ranks' error", err, nil)
	ranksOf := func(keys string) (ranks shardapi.Ranks) {
		for rank := range len(keys) {
			ranks = ranks.With(shardapi.KeyHash([]byte{keys[rank]}), rank)
		}
		return ranks
	}
	want := shardapi.RankPage{Through: last, Unranked: 5, Rankings: []shardapi.Ranking{{Revision: 2, Ranks: ranksOf("cab")}, {Revision: 4, Ranks: ranksOf("ba")}}}
	same(t, "the ranks", fmt.Sprint(page), fmt.Sprint(want))

	same(t, "dropping history", m.change(func() { m.restartAt(last) }), nil)
	same(t, "going on", m.stripe.reach(last+1, last), nil)
	same(t, "the rankings that are left", len(m.stripe.rankings), 0)
	m.expect(ranksFrom(2), shardapi.Compacted)
}
