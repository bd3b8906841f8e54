package direct

import (
	"context"
	"fmt"
	"strconv"

	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/encryption"
	"example.com/keyspace.git/internal/gateway/store"
)

const (
	// mostEventsPerKey is half of what k8s.io/apiserver's NewGCMTransformer allows a key. The rest is for whatever else has that key.
	mostEventsPerKey = 1 << 31
	firstUsePrefix   = "/keyspace-gateway/first-use-of-key/"

	errWornKey = clearance.ObjectionError("its aesgcm key may have encrypted 2^31 Events, and is worn out: rotate it, or use secretbox or KMS v2")
)

// checkWear counts the Events under a key by their shard's present revision, which each write of any gateway or apiserver raises.
// The store keeps the revision at which a gateway first met the key.
func checkWear(ctx context.Context, unified *store.Shard, key *encryption.Key, revision int64) error {
	if !key.WearsOut() {
		return nil
	}
	first, err := firstUse(ctx, unified, fmt.Sprintf("%s%x", firstUsePrefix, key.ID()), revision)
	if err != nil {
		return fmt.Errorf("count the writes with its aesgcm key, under %s: %w", firstUsePrefix, err)
	}
	if revision-first >= mostEventsPerKey {
		return errWornKey
	}
	return nil
}

// firstUse returns the stored revision, or stores the present one.
func firstUse(ctx context.Context, unified *store.Shard, storeKey string, present int64) (int64, error) {
	stored, _, err := unified.Get(storeKey)
	if err != nil {
		return 0, err
	}
	if stored.Revision != 0 {
		return strconv.ParseInt(string(stored.Value), 10, 64)
	}
	_, err = unified.SwapWithTTL(ctx, storeKey, 0, strconv.AppendInt(nil, present, 10), 0) // a gateway that came first has stored about the same
	return present, err
}
