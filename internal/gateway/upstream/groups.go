package upstream

import (
	"context"
	"time"

	authentication "k8s.io/api/authentication/v1"

	"example.com/keyspace.git/internal/gateway/identity"
)

// GroupsOf asks an apiserver for the groups of a known caller's user.
func (s *Set) GroupsOf(caller identity.Caller) ([]string, error) {
	const patience = 10 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var review authentication.SelfSubjectReview
	err := s.Review(ctx, caller, WhoAmI, &review)
	return review.Status.UserInfo.Groups, err
}
