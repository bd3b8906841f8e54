package replica

import (
	"sync"
	"time"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A search for such keys looks at so many resources at most, and is not made more often than this.
const mostSearchedResources, searchEvery = 1000, 200 * time.Millisecond

// resourcePrefixKeys tells a stripe's leader whether it may report that it has no key such as /registry/pods.
// The ordering group can then answer the gets of those, which kube-apiserver makes only for their revision. It is safe for concurrent use.
//
// Invariant: no entry after doubtedThrough creates such a key.
type resourcePrefixKeys struct {
	mu             sync.Mutex
	doubtedThrough uint64
	term           uint64 // of the last report

	searchedThrough uint64 // the entries through here had run when a search found none
	searchAt        time.Duration
}

// doubt comes before an entry is held that might create such a key.
func (k *resourcePrefixKeys) doubt(index uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.doubtedThrough = max(k.doubtedThrough, index)
}

// absent returns a report's NoResourcePrefix.
func (k *resourcePrefixKeys) absent(store *state.Store, r *shardapi.Report, now time.Duration) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if r.Held.Term != k.term { // a snapshot may have brought entries that doubt was not told of
		k.term, k.doubtedThrough = r.Held.Term, max(k.doubtedThrough, r.Held.Index)
		k.searchedThrough = 0
	}
	if k.searchedThrough < k.doubtedThrough && r.Ran.Index >= k.doubtedThrough && now >= k.searchAt {
		k.searchAt = now + searchEvery
		if lacksResourcePrefix(store) {
			k.searchedThrough = r.Ran.Index
		}
	}
	return k.searchedThrough >= k.doubtedThrough && k.searchedThrough != 0
}

// lacksResourcePrefix reports false if it cannot tell.
func lacksResourcePrefix(store *state.Store) bool {
	reads, failed := 0, false
	found := etcdwire.FindResourcePrefix(func(start, end []byte) []byte {
		reads++
		reply := store.Read(shardapi.OpRangeMore, etcdwire.EncodeRange(etcdwire.Op{Key: start, End: end, Limit: 1, KeysOnly: true}), nil)
		page, pageErr := shardapi.ParsePage(reply.Body)
		kvs, err := etcdwire.ParseKeyValues(page.KVs)
		failed = reply.Code != shardapi.OK || pageErr != nil || err != nil || reads > mostSearchedResources
		if failed || len(kvs) == 0 {
			return nil
		}
		return kvs[0].Key
	})
	return found == nil && !failed
}
