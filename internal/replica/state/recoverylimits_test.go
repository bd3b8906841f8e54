package state

import (
	"bytes"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func (s *stripedShard) has(want string) error {
	if got := s.contents(); got != want {
		return fmt.Errorf("the shard has %s, want %s", got, want)
	}
	return nil
}

func TestAnExclusionOutlastsTheOrderingGroupsRecovery(t *testing.T) {
	s := newStripedShard(t, 2)
	s.settle()
	st := s.stripes[0]
	st.commit(putCommand("settled", nil, 0))
	s.excludeFirst()
	s.recoverOrder(s.disk())
	s.settle()
	settle, _ := s.reportSettled(st, 0)
	s.reportSettled(st, settle)
	knownbug.Shows(t, "recovering an ordering group runs a settled write", s.has("[]"))
}

// The survivors' disks are like those of the test above, so to keep that exclusion is to drop this write.
func TestAnExclusionThatHasEndedDropsNoWriteInARecovery(t *testing.T) {
	s := newStripedShard(t, 2)
	s.settle()
	st := s.stripes[0]
	s.excludeFirst()
	old := s.disk()
	settle, _ := s.reportSettled(st, 0)
	s.reportSettled(st, settle)
	st.commit(putCommand("acknowledged", nil, 0))
	restarted := st.disk()
	s.report(st)
	same(t, "before the loss", s.contents(), "acknowledged[]")
	st.restore(restarted)
	s.recoverOrder(old)
	s.settle()
	settle, _ = s.reportSettled(st, 0)
	s.reportSettled(st, settle)
	same(t, "after the recovery", s.contents(), "acknowledged[]")
}

func TestDeletedKeysStayAwayAfterARecovery(t *testing.T) {
	for name, c := range map[string]struct {
		// play deletes the first stripe's key, which has lease 1.
		play func(s *stripedShard)
		want string
	}{
		"a lease whose ID is granted again": {want: "[{1 30}]", play: func(s *stripedShard) {
			s.revoke(1)
			s.grant(1, 30, shardapi.OK)
		}},
		"a range delete before a page of others": {want: "[{1 60}]", play: func(s *stripedShard) {
			s.deleteAll()
			for range 9 {
				s.do(shardapi.OpDeleteAcross, encode(&pb.DeleteRangeRequest{Key: bytes.Repeat([]byte("x"), shardapi.PageBytes/8), RangeEnd: []byte("y")}), shardapi.OK)
				s.settle()
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStripedShard(t, 2)
			s.settle()
			s.grant(1, 60, shardapi.OK)
			s.write(0, "deleted", 1)
			old := s.stripes[0].disk()
			c.play(s)
			s.settle()
			same(t, "before the loss", s.contents(), c.want)
			s.recoverStripe(s.stripes[0], old)
			s.settle()
			knownbug.Shows(t, "deleted keys come back after a stripe's recovery", s.has(c.want))
		})
	}
}
