package proposer

import "example.com/keyspace.git/internal/wire/shardapi"

// With the few hundred writes that a normal shard has under way, about one get in fifty shares a bucket with one.
const keyBuckets = 1 << 14

// openKeys tells a leader which keys may have a write that it has taken in this reign, and that has yet to run.
// A get of any other key need not wait for the writes that are under way.
//
// Routers' batches are numbered as they are enqueued, which is the order in which they run.
type openKeys struct {
	taken, ran uint64 // the numbers of the latest
	ranIndex   uint64 // that one's entry, or 0

	// These are the numbers of the latest that wrote a key with that hash, a range, and any key.
	byBucket          []uint64
	ofRange, ofAnyKey uint64
}

// take notes a router's writes, and returns their number.
func (o *openKeys) take(received *Batch) uint64 {
	o.taken++
	for i := range received.writes {
		w := &received.writes[i]
		if w.op == shardapi.OpReport || len(w.scope.keys)+len(w.scope.ranges) == 0 { // a get waits for a report's writes in their stripe
			continue
		}
		o.ofAnyKey = o.taken
		if len(w.scope.ranges) > 0 {
			o.ofRange = o.taken
		}
		for _, key := range w.scope.keys {
			if o.byBucket == nil {
				o.byBucket = make([]uint64, keyBuckets)
			}
			o.byBucket[key%keyBuckets] = o.taken
		}
	}
	return o.taken
}

func (o *openKeys) delivered(b *Batch) {
	if b.takenThrough > o.ran {
		o.ran, o.ranIndex = b.takenThrough, b.index
	}
}

// latestOf returns the number of the latest batch that may have a write of one of some keys.
func (o *openKeys) latestOf(keys [][]byte) uint64 {
	latest := o.ofRange
	for i := 0; i < len(keys) && o.byBucket != nil; i++ {
		latest = max(latest, o.byBucket[hashOf(keys[i])%keyBuckets])
	}
	return latest
}

// haveRun reports whether all writes of some keys have, in the entries through ranIndex. No keys stand for any.
// It reports false until some write of this reign has run, since a stripe may hold those of earlier ones until then.
func (o *openKeys) haveRun(keys [][]byte) bool {
	if o.ranIndex == 0 {
		return false
	}
	if o.ofAnyKey <= o.ran {
		return true
	}
	return len(keys) > 0 && o.latestOf(keys) <= o.ran
}
