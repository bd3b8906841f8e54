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
	reviewTimeout                        = 10 * time.Second
	// A token can outlast questions that get no answer. Nothing in the store shows its end, so that has a limit.
	longestUnanswered = 10 * time.Minute
	mostReviews       = 256 // at once
)

// Bearers knows which tokens an apiserver has lately taken for nodes'. It keeps a token only while a question about it is open, and otherwise its hash.
// It is safe for concurrent use.
//
// For Events a token counts for bearerFreshness after an answer, unless no apiserver answers at all. For its node's own Lease it also
// counts while its question waits or fails, since overload alone must stop no renewal.
type Bearers struct {
	whoIs    func(identity.Caller) (authentication.UserInfo, error)
	anyReady func() bool
	places   chan struct{} // of the reviews under way. Others wait in turn, so each token has its own

	mu         sync.Mutex
	known      map[[sha256.Size]byte]*bearer
	answeredAt time.Time // for any token
	readyAt    time.Time // when an apiserver last was
}

type bearer struct {
	node        user.Info // nil for any other
	eventsUntil time.Time
	leaseUntil  time.Time
	limit       time.Time // past which nothing but a new answer keeps it good
	askedAt     time.Time
	reviewing   bool
}

// from returns until when a token counts that is good at some time.
func (b *bearer) from(t time.Time) time.Time {
	return slices.MinFunc([]time.Time{t.Add(bearerFreshness), b.limit}, time.Time.Compare)
}

// FollowBearers returns Bearers that work until ctx ends.
func FollowBearers(ctx context.Context, apiservers *upstream.Set) *Bearers {
	return newBearers(ctx, apiservers.Ready, func(caller identity.Caller) (authentication.UserInfo, error) {
		ctx, cancel := context.WithTimeout(ctx, reviewTimeout)
		defer cancel()
		var review authentication.SelfSubjectReview
		err := apiservers.Review(ctx, caller, upstream.WhoAmI, &review)
		return review.Status.UserInfo, err
	})
}

func newBearers(ctx context.Context, anyReady func() bool, whoIs func(identity.Caller) (authentication.UserInfo, error)) *Bearers {
	b := &Bearers{whoIs: whoIs, anyReady: anyReady, places: make(chan struct{}, mostReviews), known: map[[sha256.Size]byte]*bearer{}}
	go func() {
		for pause.For(ctx, bearerFreshness) {
			b.mu.Lock()
			maps.DeleteFunc(b.known, func(_ [sha256.Size]byte, old *bearer) bool {
				return !old.reviewing && time.Since(old.askedAt) > bearerFreshness && time.Now().After(old.limit)
			})
			b.mu.Unlock()
		}
	}()
	go func() {
		for pause.For(ctx, askEvery) {
			if anyReady() {
				b.mu.Lock()
				b.readyAt = time.Now()
				b.mu.Unlock()
			}
		}
	}()
	return b
}

// Node returns the node that has called, by its certificate or its token, or nil if it may write no such resource.
// It never waits, and asks about a token for its later calls.
func (b *Bearers) Node(caller identity.Caller, resource Resource) *identity.User {
	if caller.User != nil && caller.User.Node {
		return caller.User
	}
	if caller.User != nil || !caller.Known {
		return nil
	}
	hash := sha256.Sum256([]byte(caller.Authorization))
	b.mu.Lock()
	defer b.mu.Unlock()
	known, now := b.known[hash], time.Now()
	if known == nil {
		known = new(bearer)
		b.known[hash] = known
	}
	if now.Sub(known.askedAt) > bearerReviewedAfter && !known.reviewing {
		known.askedAt, known.reviewing = now, true
		go b.review(caller, known)
	}
	nobodyAnswers := now.Sub(b.answeredAt) > Freshness && !b.anyReady()
	if nobodyAnswers || now.Before(known.leaseUntil) {
		known.leaseUntil = known.from(now)
	}
	if nobodyAnswers && known.eventsUntil.After(b.readyAt) && known.eventsUntil.After(b.answeredAt) {
		known.eventsUntil = known.from(now)
	}
	until := known.eventsUntil
	if resource == Leases {
		until = known.leaseUntil
	}
	if !now.Before(until) {
		return nil
	}
	return &identity.User{Info: known.node, Node: true, Until: until}
}

func (b *Bearers) review(caller identity.Caller, known *bearer) {
	b.places <- struct{}{}
	found := bearer{askedAt: time.Now()}
	who, err := b.whoIs(caller)
	<-b.places
	if err == nil && slices.Contains(who.Groups, user.NodesGroup) && slices.Contains(who.Groups, user.AllAuthenticated) {
		found.node = &user.DefaultInfo{Name: who.Username, UID: who.UID, Groups: who.Groups, Extra: extraOf(who)}
		found.limit = found.askedAt.Add(longestUnanswered)
		expiry := identity.ClaimsOf(caller.Authorization).Expiry
		if !expiry.IsZero() && expiry.Before(found.limit) {
			found.limit = expiry
		}
		found.eventsUntil, found.leaseUntil = found.from(found.askedAt), found.from(time.Now())
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil && !hasStatus(err, http.StatusUnauthorized) { // nothing else is about the token
		known.leaseUntil, known.reviewing = known.from(time.Now()), false
		return
	}
	*known, b.answeredAt = found, time.Now()
}

func extraOf(who authentication.UserInfo) map[string][]string {
	extra := make(map[string][]string, len(who.Extra))
	for name, values := range who.Extra {
		extra[name] = values
	}
	return extra
}
