package clearance

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	authentication "k8s.io/api/authentication/v1"

	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

func ready() bool { return true }

func TestATokenCountsOnlyWhileAnAPIServerVouchesForIt(t *testing.T) {
	node := authentication.UserInfo{Username: "system:node:a", Groups: []string{"system:nodes", "system:authenticated"}}
	for name, later := range map[string]func(*testing.T) (authentication.UserInfo, error){
		"revoked": func(*testing.T) (authentication.UserInfo, error) {
			return node, &upstream.StatusError{Code: http.StatusUnauthorized}
		},
		"no node": func(*testing.T) (authentication.UserInfo, error) {
			return authentication.UserInfo{Username: node.Username, Groups: node.Groups[1:]}, nil
		},
		"no answer": func(t *testing.T) (authentication.UserInfo, error) {
			<-t.Context().Done()
			return node, nil
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			change := time.Now().Add(time.Minute + time.Second)
			b := newBearers(t.Context(), ready, func(identity.Caller) (authentication.UserInfo, error) {
				if time.Now().After(change) {
					return later(t)
				}
				return node, nil
			})
			caller := identity.Caller{Authorization: "Bearer a", Known: true}
			if b.Node(caller, Events) != nil {
				t.Fatal("a token counted before any answer")
			}
			for range 6 {
				if time.Sleep(10 * time.Second); b.Node(caller, Events) == nil || b.Node(identity.Caller{Authorization: caller.Authorization}, Events) != nil {
					t.Fatal("a node that renews was forgotten, or a token counted after a 401")
				}
			}
			const promised, cachedByAPIServers = 30 * time.Second, 10 * time.Second
			for time.Since(change) < promised-cachedByAPIServers {
				time.Sleep(time.Second)
				b.Node(caller, Events)
			}
			if b.Node(caller, Events) != nil {
				t.Errorf("%s: the token still counts", name)
			}
			for name == "no answer" && time.Since(change) < longestUnanswered { // as in an overload
				if b.Node(caller, Leases) == nil && time.Since(change) < longestUnanswered-settingTime {
					t.Fatal("the token has stopped renewing early")
				}
				time.Sleep(time.Second)
			}
			if b.Node(caller, Leases) != nil {
				t.Errorf("%s: the token still renews", name)
			}
		})
	}
}

func TestATokenOutlastsSilenceUntilItsLimit(t *testing.T) {
	const tokens, silentAfter = 4 * mostReviews, 15 * time.Second // so that most find no place to be asked about
	node := authentication.UserInfo{Username: "system:node:a", Groups: []string{"system:nodes", "system:authenticated"}}
	for name, c := range map[string]struct{ expiry, refusedAfter, ends time.Duration }{
		"opaque":                  {0, time.Hour, longestUnanswered + 10*time.Second},
		"it states its end":       {3 * time.Minute, time.Hour, 3 * time.Minute},
		"refused after a silence": {0, 5 * time.Minute, 5*time.Minute + 10*time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			b := newBearers(t.Context(), func() bool { return time.Since(began) < silentAfter }, func(identity.Caller) (authentication.UserInfo, error) {
				switch age := time.Since(began); {
				case age < silentAfter:
					return node, nil
				case age >= c.refusedAfter:
					return node, &upstream.StatusError{Code: http.StatusUnauthorized}
				}
				if time.Since(began) < time.Minute { // as from apiservers that keep restarting
					return node, &upstream.StatusError{Code: http.StatusForbidden}
				}
				pause.For(t.Context(), Freshness)
				return node, context.DeadlineExceeded
			})
			claims := "{}"
			if c.expiry > 0 {
				claims = fmt.Sprintf(`{"exp": %d}`, began.Add(c.expiry).Unix())
			}
			for ; time.Since(began) < c.ends+time.Minute; time.Sleep(10 * time.Second) {
				synctest.Wait() // for the questions that end at this instant
				age := time.Since(began)
				for i := range tokens {
					caller := identity.Caller{Authorization: fmt.Sprint("Bearer ", i, ".", base64.RawURLEncoding.EncodeToString([]byte(claims)), ".x"), Known: true}
					resource := []Resource{Events, Leases}[i%2]
					if counts := b.Node(caller, resource) != nil; counts != (age > 0 && age < c.ends) && age != c.refusedAfter { // when a question that waited may just have been answered
						t.Fatalf("%s: after %v, token %d counts for %v: %t", name, age, i, resource, counts)
					}
					synctest.Wait()
				}
			}
		})
	}
}

func TestAnIdleTokenCountsAgainOnlyIfNobodyAnswersAboutIt(t *testing.T) {
	for name, c := range map[string]struct {
		ready  bool
		status int
		want   [3]bool // for its first renewal, its next, and an Event
	}{
		"no apiserver": {false, http.StatusServiceUnavailable, [3]bool{true, true, true}},
		"an overload":  {true, http.StatusTooManyRequests, [3]bool{false, true, false}},
		"revoked":      {true, http.StatusUnauthorized, [3]bool{}},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, caller := time.Now(), identity.Caller{Authorization: "Bearer a", Known: true}
			b := newBearers(t.Context(), func() bool { return c.ready }, func(identity.Caller) (authentication.UserInfo, error) {
				if time.Since(began) > 0 {
					return authentication.UserInfo{}, &upstream.StatusError{Code: c.status}
				}
				return authentication.UserInfo{Username: "system:node:a", Groups: []string{"system:nodes", "system:authenticated"}}, nil
			})
			b.Node(caller, Leases)
			time.Sleep(longestUnanswered / 2)
			first := b.Node(caller, Leases) != nil
			synctest.Wait()
			if got := [...]bool{first, b.Node(caller, Leases) != nil, b.Node(caller, Events) != nil}; got != c.want {
				t.Errorf("%s: it counts: %v, and should: %v", name, got, c.want)
			}
			if time.Sleep(longestUnanswered / 2); b.Node(caller, Leases) != nil || b.Node(caller, Events) != nil {
				t.Errorf("%s: it counts past its limit", name)
			}
		})
	}
}

// The questions of one round take a minute, so most tokens wait for a place.
func TestRevokedTokensEndBehindASlowAuthenticator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tokens, reviewTime, round = 20 * mostReviews, 3 * time.Second, time.Minute
		revokedAt := time.Now().Add(2 * round)
		b := newBearers(t.Context(), ready, func(caller identity.Caller) (authentication.UserInfo, error) {
			revoked := time.Now().After(revokedAt) && strings.HasSuffix(caller.Authorization, "0")
			pause.For(t.Context(), reviewTime)
			if revoked {
				return authentication.UserInfo{}, &upstream.StatusError{Code: http.StatusUnauthorized}
			}
			return authentication.UserInfo{Username: "system:node:a", Groups: []string{"system:nodes", "system:authenticated"}}, nil
		})
		for ; time.Since(revokedAt) < 2*round; time.Sleep(10 * time.Second) {
			for i := range tokens {
				caller, age := identity.Caller{Authorization: fmt.Sprint("Bearer ", i), Known: true}, time.Since(revokedAt)
				renews, writesEvents := b.Node(caller, Leases) != nil, b.Node(caller, Events) != nil
				switch revoked := i%10 == 0; {
				case revoked && (writesEvents && age > bearerFreshness || renews && age > round+settingTime):
					t.Fatalf("token %d counts %v after its end", i, age)
				case !revoked && !renews && age > 0:
					t.Fatalf("token %d cannot renew", i)
				}
			}
		}
	})
}

func TestATokenEndsWhenItSaysAndOtherwiseRenewsThroughRefusedReviews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		b := newBearers(t.Context(), ready, func(identity.Caller) (authentication.UserInfo, error) {
			if time.Since(began) > 0 {
				return authentication.UserInfo{}, &upstream.StatusError{Code: http.StatusTooManyRequests}
			}
			return authentication.UserInfo{Username: "system:node:a", Groups: []string{"system:nodes", "system:authenticated"}}, nil
		})
		const life = 5 * time.Second
		claims := base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"exp": %d}`, began.Add(life).Unix()))
		brief, opaque := identity.Caller{Authorization: "Bearer a." + claims + ".x", Known: true}, identity.Caller{Authorization: "Bearer b", Known: true}
		for age := time.Duration(0); age < time.Minute; age = time.Since(began) {
			got := [...]bool{b.Node(brief, Leases) != nil, b.Node(brief, Events) != nil, b.Node(opaque, Leases) != nil, b.Node(opaque, Events) != nil}
			if want := [...]bool{age < life, age < life, true, age < bearerFreshness}; age > 0 && got != want {
				t.Fatalf("after %v they count: %v, and should: %v", age, got, want)
			}
			time.Sleep(time.Second)
		}
	})
}
