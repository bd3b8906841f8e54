package clearance

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"time"

	authentication "k8s.io/api/authentication/v1"
	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// A question is needed for each token, so its answer counts for longer than other evidence. A node that
	// only renews, every 10 s, is asked about again before that ends. An apiserver's own cache adds 10 s to a token's life.
	bearerFreshness, bearerReviewedAfter = 20 * time.Second, 8 * time.Second
	mostReviews                          = 256 // at once
)

// Bearers knows which tokens an apiserver has lately taken for nodes'. It keeps only their hashes, and is safe for concurrent use.
type Bearers struct {
	whoIs   func(identity.Caller) (authentication.UserInfo, error)
	reviews chan struct{} // under way

	mu    sync.Mutex
	known map[[sha256.Size]byte]bearer
}

type bearer struct {
	node      *identity.User // nil for any other
	at        time.Time      // when the apiserver was asked
	reviewing bool
}

// FollowBearers returns Bearers that work until ctx ends.
func FollowBearers(ctx context.Context, apiservers *upstream.Set) *Bearers {
	return newBearers(ctx, func(caller identity.Caller) (authentication.UserInfo, error) {
		ctx, cancel := context.WithTimeout(ctx, Freshness)
		defer cancel()
		var review authentication.SelfSubjectReview
		err := apiservers.Review(ctx, caller, upstream.WhoAmI, &review)
		return review.Status.UserInfo, err
	})
}

func newBearers(ctx context.Context, whoIs func(identity.Caller) (authentication.UserInfo, error)) *Bearers {
	b := &Bearers{whoIs: whoIs, reviews: make(chan struct{}, mostReviews), known: map[[sha256.Size]byte]bearer{}}
	go func() {
		for pause.For(ctx, bearerFreshness) {
			b.mu.Lock()
			maps.DeleteFunc(b.known, func(_ [sha256.Size]byte, old bearer) bool {
				return !old.reviewing && time.Since(old.at) > bearerFreshness
			})
			b.mu.Unlock()
		}
	}()
	return b
}

// Node returns the node that has called, by its certificate or its token, or nil. It never waits, and asks about a token for its later calls.
func (b *Bearers) Node(caller identity.Caller) *identity.User {
	if caller.User != nil && caller.User.Node {
		return caller.User
	}
	if caller.User != nil || !caller.Known {
		return nil
	}
	hash := sha256.Sum256([]byte(caller.Authorization))
	b.mu.Lock()
	defer b.mu.Unlock()
	known := b.known[hash]
	age := time.Since(known.at)
	if age > bearerReviewedAfter && !known.reviewing {
		select {
		case b.reviews <- struct{}{}:
			b.known[hash] = bearer{known.node, known.at, true}
			go b.review(hash, caller)
		default:
		}
	}
	if age > bearerFreshness {
		return nil
	}
	return known.node
}

func (b *Bearers) review(hash [sha256.Size]byte, caller identity.Caller) {
	found := bearer{at: time.Now()}
	if who, err := b.whoIs(caller); err == nil && slices.Contains(who.Groups, user.NodesGroup) && slices.Contains(who.Groups, user.AllAuthenticated) {
		found.node = &identity.User{Info: &user.DefaultInfo{Name: who.Username, Groups: who.Groups}, Node: true, Until: found.at.Add(bearerFreshness)}
	}
	<-b.reviews
	b.mu.Lock()
	defer b.mu.Unlock()
	b.known[hash] = found
}
