package gateway

import (
	"strings"
	"testing"

	"example.com/keyspace.git/internal/gateway/balance"
	"example.com/keyspace.git/internal/gateway/store"
)

func TestAGatewaysOwnLeaseDoesNotShowItIsolated(t *testing.T) {
	own := balance.NewRoster(nil).LeaseName()
	changes := store.Changes{Written: map[string]store.Copy{strings.TrimPrefix(own, balance.LeasePrefix): {Revision: 9}, "other": {Revision: 7}}}
	if hasOthersWrite(changes, 7, own) {
		t.Error("its own write counts")
	}
	if !hasOthersWrite(changes, 6, own) {
		t.Error("another's write does not count")
	}
}
