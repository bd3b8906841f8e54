package clearance

import (
	"context"
	"io"
	"time"

	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/gateway/upstream"
)

// An APIServer is an upstream.Server, or a model of one.
type APIServer interface {
	String() string
	Answers() bool
	Serves() bool
	Ready() bool
	Health() int32
	GoneAt() time.Time
	Ask(ctx context.Context, method, path, contentType string, body []byte, answer any) error
	AskAs(ctx context.Context, who user.Info, method, path, contentType string, body []byte, answer any) error
	Open(ctx context.Context, path string) (io.ReadCloser, error)
	Feign(ctx context.Context, who user.Info, method, path string) error
}

// APIServersOf lists the apiservers of a set.
func APIServersOf(set *upstream.Set) (all []APIServer) {
	for _, server := range set.Servers() {
		all = append(all, server)
	}
	return all
}

// A Store reads the keys in which apiservers keep a resource, such as namespaces. It decrypts what it can. Its errors are those of package store.
type Store interface {
	Changes(ctx context.Context, resource string, since int64) (store.Changes, error)
	Revision(ctx context.Context, resource string) (int64, error)
	// HasNamespaces reports whether any cluster keeps its namespaces here. One replica can answer that.
	HasNamespaces(context.Context) (bool, error)
	// APIServerLeases reads the Leases that apiservers keep for themselves, by their names.
	// Those that are not under the gateway's key for Leases, or under none if it has none, have no Value.
	APIServerLeases(context.Context) (map[string]store.Copy, error)
}
