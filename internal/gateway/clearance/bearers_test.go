package clearance

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	authentication "k8s.io/api/authentication/v1"

	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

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
			b := newBearers(t.Context(), func(identity.Caller) (authentication.UserInfo, error) {
				if time.Now().After(change) {
					return later(t)
				}
				return node, nil
			})
			caller := identity.Caller{Authorization: "Bearer a", Known: true}
			if b.Node(caller) != nil {
				t.Fatal("a token counted before any answer")
			}
			for range 6 {
				if time.Sleep(10 * time.Second); b.Node(caller) == nil || b.Node(identity.Caller{Authorization: caller.Authorization}) != nil {
					t.Fatal("a node that renews was forgotten, or a token counted after a 401")
				}
			}
			const promised, cachedByAPIServers = 30 * time.Second, 10 * time.Second
			for time.Since(change) < promised-cachedByAPIServers {
				time.Sleep(time.Second)
				b.Node(caller)
			}
			if b.Node(caller) != nil {
				t.Errorf("%s: the token still counts", name)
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
			b := newBearers(t.Context(), func(identity.Caller) (authentication.UserInfo, error) {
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
				age := time.Since(began)
				for i := range tokens {
					caller := identity.Caller{Authorization: fmt.Sprint("Bearer ", i, ".", base64.RawURLEncoding.EncodeToString([]byte(claims)), ".x"), Known: true}
					if counts := b.Node(caller) != nil; counts != (age > 0 && age < c.ends) {
						t.Fatalf("%s: after %v, token %d counts: %t", name, age, i, counts)
					}
					synctest.Wait()
				}
			}
		})
	}
}
