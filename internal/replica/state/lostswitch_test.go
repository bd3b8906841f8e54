package state

import (
	"fmt"
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestARetiredStripeServesAnOrderingGroupFromBeforeTheSwitch(t *testing.T) {
	s := newestStripedShard(t, 1)
	s.write(0, "before", 0)
	s.settle()
	order := s.disk()
	s.switchStripes()
	s.write(0, "refused", 0)
	same(t, "it has retired", s.stripes[0].Progress().Retired(), true)
	s.recoverOrder(order)
	s.settle()
	s.write(0, "later", 0)
	s.settle()
	same(t, "the shard", s.contents(), "before later[]")
}

// The new stripes cannot open until they have read the old ones up to the switch.
func TestAnOldStripeThatIsRecoveredAfterTheSwitchReachesIt(t *testing.T) {
	s := newestStripedShard(t, 1)
	survivor := s.stripes[0].disk()
	s.write(0, "lost", 0)
	s.switchStripes()
	s.recoverStripe(s.stripes[0], survivor)
	s.settle()
	var stuck error
	if _, revision := s.stripes[0].Progress().History(); revision < s.ordering.switchedAt {
		stuck = fmt.Errorf("it is at revision %d, and the switch at %d", revision, s.ordering.switchedAt)
	}
	knownbug.Shows(t, "an old stripe that is lost at the switch needs a restore", stuck)
}

func (s *stripedShard) switchStripes() {
	next := shardapi.Edition{Number: 1, Stripes: 1}
	s.do(shardapi.OpPlanEdition, next.Append(nil), shardapi.OK)
	s.do(shardapi.OpNoteMirror, shardapi.MirrorNote{Edition: next, Kept: -1, Through: s.Stats().Revision}.Append(nil), shardapi.OK)
	s.settle()
}
