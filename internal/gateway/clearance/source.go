package clearance

import (
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// The gateway takes a shard for down after so long with no answer.
	downAfter = time.Second
	// This is short, so that a frozen apiserver leaves time to ask another.
	locateTimeout = 5 * time.Second
)

// Where the apiservers keep a resource.
const (
	notLocated int32 = iota
	inTheStore
	elsewhere
)

// A source is where one resource's objects can be read: in the store, if the apiservers keep them there, and at the apiservers.
type source struct {
	path    string // of its collection in the API
	store   Store
	servers []APIServer

	place atomic.Int32
	down  atomic.Bool // the store holds them, yet neither serves nor denies the gateway's reads

	// These belong to the caller of changes.
	answeredAt    time.Time
	hasNamespaces bool // as the store last said
}

func (s *source) resource() string { return path.Base(s.path) }

// changes reads the store, and finds whether their shard is down.
func (s *source) changes(ctx context.Context, since int64) (changes store.Changes, err error) {
	ctx, cancel := context.WithTimeout(ctx, downAfter)
	defer cancel()
	if s.answeredAt.IsZero() {
		s.answeredAt = time.Now()
	}
	place := s.place.Load()
	switch place {
	case inTheStore:
		changes, err = s.store.Changes(ctx, s.resource(), since)
	case notLocated: // as it stays in a gateway that starts during their outage
		err = s.tryStore(ctx)
	}
	if err == nil || errors.Is(err, store.ErrDenied) {
		s.answeredAt = time.Now()
	}
	s.down.Store(time.Since(s.answeredAt) >= downAfter)
	if place != inTheStore {
		return changes, errNotLocated
	}
	return changes, err
}

// tryStore succeeds at once beside an etcd that has the namespaces, since this store's silence then says nothing of the rules.
func (s *source) tryStore(ctx context.Context) error {
	has, err := s.store.HasNamespaces(ctx)
	if err == nil || errors.Is(err, store.ErrDenied) {
		s.hasNamespaces = has
	}
	if !s.hasNamespaces {
		return nil
	}
	_, err = s.store.Revision(ctx, s.resource())
	return err
}

// keepLocating finds out now and then whether the apiservers keep the resource in the store. While none answers, the last result stands.
func (s *source) keepLocating(ctx context.Context) {
	for retry := retryAfter; ctx.Err() == nil; {
		ready := slices.DeleteFunc(slices.Clone(s.servers), func(server APIServer) bool { return !server.Ready() })
		if len(ready) == 0 {
			retry = retryAfter
			pause.For(ctx, retryAfter)
			continue
		}
		place, err := s.locate(ctx, ready[rand.N(len(ready))])
		if err == nil {
			s.place.Store(place)
		}
		if place == inTheStore {
			retry = retryAfter
			pause.For(ctx, checkEvery)
		} else {
			pause.For(ctx, retry)
			retry = min(2*retry, checkEvery)
		}
	}
}

// locate asks for the version of a consistent list, which is the revision of the apiserver's store. It must lie between
// two readings of this store's. Keys alone would show nothing: an empty prefix may be another store's, and a full one an old copy.
func (s *source) locate(ctx context.Context, server APIServer) (place int32, _ error) {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	before, err := s.store.Revision(ctx, s.resource())
	if err != nil {
		return notLocated, err
	}
	version, err := presentVersion(ctx, server, s.path)
	if notFound(err) && optional(s.path) { // it is turned off, and would be stored beside its kin
		version, err = presentVersion(ctx, server, admissionAPI+hookResources[0])
	}
	if err != nil {
		return notLocated, err
	}
	after, err := s.store.Revision(ctx, s.resource())
	if err != nil {
		return notLocated, err
	}
	if version < before || version > after {
		return elsewhere, nil
	}
	has, err := s.store.HasNamespaces(ctx) // or else two stores' revisions have only crossed
	if !has {
		return elsewhere, err
	}
	return inTheStore, err
}

// presentVersion makes a consistent list. An apiserver answers that once its cache of the resource has reached the store's version.
func presentVersion(ctx context.Context, server APIServer, collection string) (int64, error) {
	var list struct{ Metadata metav1.ListMeta }
	err := get(ctx, server, collection+"?limit=1", &list)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(list.Metadata.ResourceVersion, 10, 64)
}
