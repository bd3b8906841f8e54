package direct

import (
	"context"

	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/encryption"
	"example.com/keyspace.git/internal/gateway/store"
)

// storedRules is the clearance's Store. It reads through the unified ports, since the rules may be in any shard.
type storedRules struct {
	unified *store.Shard
	prefix  string // of the apiservers' keys
	keys    *encryption.Keyring
}

func (s storedRules) Changes(ctx context.Context, resource string, since int64) (store.Changes, error) {
	prefix := s.prefix + resource + "/"
	changes, err := s.unified.Changes(ctx, prefix, since)
	for _, written := range []clearance.Resource{clearance.Leases, clearance.Events} { // an entry such as *.* gives the rules the same key
		key, _ := s.keys.Key(written.WithGroup()) // or nil
		decryptMatching(ctx, key, prefix, changes.Written)
	}
	return changes, err
}

// decryptMatching leaves the values that it cannot decrypt as they are.
func decryptMatching(ctx context.Context, key *encryption.Key, prefix string, written map[string]store.Copy) {
	if key == nil {
		return
	}
	for name, stored := range written {
		if !key.Matches(stored.Value) {
			continue
		}
		plain, err := key.Decrypt(ctx, prefix+name, stored.Value)
		if err != nil {
			return // since others would fail in the same way, each with a line in the log or a call of the KMS plugin
		}
		written[name] = store.Copy{Value: plain, Revision: stored.Revision}
	}
}

func (s storedRules) Revision(ctx context.Context, resource string) (int64, error) {
	return s.unified.Revision(ctx, s.prefix+resource+"/")
}

func (s storedRules) APIServerLeases(ctx context.Context) (map[string]store.Copy, error) {
	prefix := s.prefix + "leases/kube-system/apiserver-"
	all, err := s.unified.Changes(ctx, prefix, 0)
	key, _ := s.keys.Key(clearance.Leases.WithGroup()) // or nil
	for name, stored := range all.Written {
		if !key.Matches(stored.Value) {
			all.Written[name] = store.Copy{Revision: stored.Revision}
		}
	}
	decryptMatching(ctx, key, prefix, all.Written)
	return all.Written, err
}

func (s storedRules) HasNamespaces(ctx context.Context) (has bool, err error) {
	peeked := make(chan struct{})
	s.unified.Peek(ctx, s.prefix+"namespaces/"+probeNamespace, func(found store.Copy, failure error) {
		has, err = found.Revision > 0, failure
		close(peeked)
	})
	<-peeked
	return has, err
}
