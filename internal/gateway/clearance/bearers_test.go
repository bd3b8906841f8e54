package clearance

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	authentication "k8s.io/api/authentication/v1"

	"example.com/keyspace.git/internal/gateway/identity"
)

func TestATokenCountsOnlyWhileAnAPIServerVouchesForIt(t *testing.T) {
	node := authentication.UserInfo{Username: "system:node:a", Groups: []string{"system:nodes", "system:authenticated"}}
	for name, later := range map[string]func(*testing.T) (authentication.UserInfo, error){
		"revoked": func(*testing.T) (authentication.UserInfo, error) { return node, errors.New("401") },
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
