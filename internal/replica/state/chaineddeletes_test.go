package state

import (
	"fmt"
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A replica of the first stripe is away through a range delete and a recovery of the ordering group, and is then its stripe's survivor.
func TestARangeDeleteOutlastsChainedRecoveries(t *testing.T) {
	for name, c := range map[string]struct {
		// play follows the delete, and may take a later disk for the ordering group's survivor.
		play    func(s *stripedShard, away []byte, order *[]byte)
		refused bool
		bug     string
	}{
		"the ordering group lost it and a page of others": {refused: true, bug: "a recovered ordering group does not note the deletes that it lacks", play: func(s *stripedShard, _ []byte, _ *[]byte) {
			s.deleteElsewhere(shardapi.PageBytes)
		}},
		"it lost only what the stripe still holds": {play: func(s *stripedShard, _ []byte, order *[]byte) {
			s.deleteElsewhere(shardapi.PageBytes)
			*order = s.disk()
			s.deleteElsewhere(shardapi.PageBytes / 2)
		}},
		"it lost the delete and its repeat": {bug: "a recovered ordering group loses a repeated delete", play: func(s *stripedShard, away []byte, _ *[]byte) {
			s.recoverStripe(s.stripes[0], away)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStripedShard(t, 2)
			s.elect()
			s.settle()
			s.write(0, "deleted", 0)
			st := s.stripes[0]
			away, order := st.disk(), s.disk()
			s.deleteAll()
			s.settle()
			c.play(s, away, &order)
			s.settle()
			st.restore(st.disk())
			s.recoverOrder(order)
			s.settle()
			same(t, "before the last recovery", s.contents(), "[]")
			s.recoverStripe(st, away)
			refused := s.ForgottenDeletes()[0].Revision > st.Stats().Revision
			s.settle()
			var broken error
			if got := s.contents(); refused != c.refused || !refused && got != "[]" {
				broken = fmt.Errorf("refusing is %v, and the shard has %s", refused, got)
			}
			if c.bug != "" {
				knownbug.Shows(t, c.bug, broken)
			} else if broken != nil {
				t.Error(broken)
			}
		})
	}
}
