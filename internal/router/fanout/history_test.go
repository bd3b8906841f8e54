package fanout

import (
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestABlockCountsOnceWhileAnyPageOfTheHistoryHasIt(t *testing.T) {
	const blockBytes = 1 << 20
	recycled := false
	block, h := shardapi.NewBlock(make([]byte, blockBytes), func() { recycled = true }), history{limit: 2 * blockBytes}
	// The history takes only the pages that have a trail.
	for _, trails := range [][]*trail{nil, {{}}, {{}}, {{}}} {
		h.add(&page{pieces: shardapi.Pieces{Blocks: []*shardapi.Block{block.Hold()}}, trails: trails})
	}
	block.Release()
	for range 3 {
		if h.bytes != blockBytes || recycled {
			t.Fatalf("%d pages count as %d bytes, want %d. Recycled: %v", len(h.pages), h.bytes, blockBytes, recycled)
		}
		h.dropOldest()
	}
	if h.bytes != 0 || !recycled {
		t.Errorf("an empty history counts as %d bytes. Recycled: %v", h.bytes, recycled)
	}
}
