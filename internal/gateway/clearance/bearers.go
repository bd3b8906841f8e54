package clearance

import (
	"context"
	"crypto/sha256"
	"maps"
	"net/http"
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
	// A question that no apiserver answers also keeps a token good. Nothing in the store shows a token's end, so that has a limit.
	longestUnanswered = 10 * time.Minute
	mostReviews       = 256 // at once
)

// Bearers knows which tokens an apiserver has lately taken for nodes'. It keeps only their hashes, and is safe for concurrent use.
type Bearers struct {
	whoIs   func(identity.Caller) (authentication.UserInfo, error)
	reviews chan struct{} // under way

	mu    sync.Mutex
	known map[[sha256.Size]byte]bearer
}

type bearer struct {
	node      *identity.User // nil for any other. It counts until its Until
	askedAt   time.Time
	limit     time.Time // past which no silence keeps it good
	reviewing bool
}

// unanswered keeps a token good after a question that was asked while it still counted.
func (b bearer) unanswered(askedAt time.Time) bearer {
	next := bearer{askedAt: askedAt, limit: b.limit}
	if b.node != nil && askedAt.Before(b.node.Until) {
		until := askedAt.Add(bearerFreshness)
		if until.After(b.limit) {
			until = b.limit
		}
		next.node = &identity.User{Info: b.node.Info, Node: true, Until: until}
	}
	return next
}

// FollowBearers returns Bearers that work until ctx ends.
func FollowBearers(ctx context.Context, apiservers *upstream.Set) *Bearers {
	return newBearers(ctx, func(caller identity.Caller) (authentication.UserInfo, error) {
		ctx, cancel := context.WithTimeout(ctx, Freshness)
		defer cancel()
		var review authentication.SelfSubjectReview
		err := apiservers.Review(ctx, caller, upstream.WhoAmI, &review)
		if err != nil && !apiservers.Ready() { // one that is starting may not know good tokens yet
			err = errNoneReady
		}
		return review.Status.UserInfo, err
	})
}

func newBearers(ctx context.Context, whoIs func(identity.Caller) (authentication.UserInfo, error)) *Bearers {
	b := &Bearers{whoIs: whoIs, reviews: make(chan struct{}, mostReviews), known: map[[sha256.Size]byte]bearer{}}
	go func() {
		for pause.For(ctx, bearerFreshness) {
			b.mu.Lock()
			maps.DeleteFunc(b.known, func(_ [sha256.Size]byte, old bearer) bool {
				return !old.reviewing && time.Since(old.askedAt) > bearerFreshness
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
	now := time.Now()
	if now.Sub(known.askedAt) > bearerReviewedAfter && !known.reviewing {
		select {
		case b.reviews <- struct{}{}:
			known.reviewing = true
			b.known[hash] = known
			go b.review(hash, caller, known)
		default: // the apiservers are not answering the questions that they have
			if known.node != nil {
				known = known.unanswered(now)
				b.known[hash] = known
			}
		}
	}
	if known.node == nil || !now.Before(known.node.Until) {
		return nil
	}
	return known.node
}

func (b *Bearers) review(hash [sha256.Size]byte, caller identity.Caller, last bearer) {
	found := bearer{askedAt: time.Now()}
	who, err := b.whoIs(caller)
	switch {
	case err != nil && !hasStatus(err, http.StatusUnauthorized): // nothing else is about the token. An apiserver that is starting gives 403
		found = last.unanswered(found.askedAt)
	case err == nil && slices.Contains(who.Groups, user.NodesGroup) && slices.Contains(who.Groups, user.AllAuthenticated):
		found.node = &identity.User{Info: &user.DefaultInfo{Name: who.Username, UID: who.UID, Groups: who.Groups, Extra: extraOf(who)}, Node: true, Until: found.askedAt.Add(bearerFreshness)}
		found.limit = found.askedAt.Add(longestUnanswered)
		expiry := identity.ClaimsOf(caller.Authorization).Expiry
		if !expiry.IsZero() && expiry.Before(found.limit) {
			found.limit = expiry
		}
	}
	<-b.reviews
	b.mu.Lock()
	defer b.mu.Unlock()
	b.known[hash] = found
}

func extraOf(who authentication.UserInfo) map[string][]string {
	extra := make(map[string][]string, len(who.Extra))
	for name, values := range who.Extra {
		extra[name] = values
	}
	return extra
}
