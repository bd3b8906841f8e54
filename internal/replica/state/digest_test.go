package state

import "testing"

func (s *shard) digest() Digest { return Digest{s.Stats().Revision, s.Stats().Sum} }

func TestADigestShowsOtherKeysAtARecentRevision(t *testing.T) {
	leader, sound, odd := newShard(t), newShard(t), newShard(t)
	leader.put("key", []byte("right"), 0)
	sound.put("key", []byte("right"), 0)
	odd.put("key", []byte("wrong"), 0)
	odd.restore(odd.save(odd.Snapshot()))
	for range digestsKept + 1 {
		if leader.Contradicts(sound.digest()) || sound.Contradicts(leader.digest()) || !leader.Contradicts(odd.digest()) {
			t.Fatalf("misjudged at revision %d", leader.Stats().Revision)
		}
		leader.put("other", nil, 0)
	}
	if !odd.Contradicts(sound.digest()) {
		t.Error("a restored store takes any digest for its own")
	}
	for range digestsKept {
		leader.put("other", nil, 0)
	}
	if leader.Contradicts(sound.digest()) || leader.Contradicts(odd.digest()) {
		t.Error("it judged a revision that it has forgotten")
	}
}
