package identity

import (
	"errors"
	"testing"
	"testing/synctest"
)

func TestATokenIsReviewedAgainOnlyIfThatHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const token = "Bearer a"
		reviews, failure := 0, errors.New("no apiserver")
		s := NewCallers(func(Caller) ([]string, error) {
			reviews++
			return []string{"system:nodes"}, failure
		})
		answer := func(status int, renewal bool, wantReviews int, wantNode bool) {
			t.Helper()
			s.Answered(s.Of(nil, token), status, renewal)
			if synctest.Wait(); reviews != wantReviews || s.Of(nil, token).Node != wantNode {
				t.Errorf("after %d reviews, the caller is %+v", reviews, s.Of(nil, token))
			}
		}
		answer(200, false, 0, false)
		answer(403, true, 0, false)
		answer(200, true, 1, false)
		failure = nil
		answer(200, true, 2, true)
		answer(200, true, 2, true)
		answer(401, true, 2, false)
	})
}
