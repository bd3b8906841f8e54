package direct

import (
	"context"

	"example.com/keyspace.git/internal/gateway/store"
)

// storedRules is the clearance's Store. It reads through the unified ports, since the rules may be in any shard.
type storedRules struct {
	unified *store.Shard
	prefix  string // of the apiservers' keys
}

func (s storedRules) Changes(ctx context.Context, resource string, since int64) (store.Changes, error) {
	return s.unified.Changes(ctx, s.prefix+resource+"/", since)
}

func (s storedRules) Revision(ctx context.Context, resource string) (int64, error) {
	return s.unified.Revision(ctx, s.prefix+resource+"/")
}

func (s storedRules) APIServerLeases(ctx context.Context) (map[string]store.Copy, error) {
	all, err := s.unified.Changes(ctx, s.prefix+"leases/kube-system/apiserver-", 0)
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
