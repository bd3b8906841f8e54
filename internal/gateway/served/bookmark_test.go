package served

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestACallersBookmarksFallDueTogetherAndEachMinute(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		account, moment := rapid.Uint64().Draw(t, "account"), rapid.Int64Range(0, int64(24*time.Hour))
		one, other := time.Duration(moment.Draw(t, "one")), time.Duration(moment.Draw(t, "other"))
		wait := untilBookmark(one, account)
		if wait <= bookmarkGrid || wait > bookmarkEvery || untilBookmark(one+wait, account) != bookmarkEvery {
			t.Errorf("a watch waits %v, and then %v", wait, untilBookmark(one+wait, account))
		}
		if apart := (other + untilBookmark(other, account) - one - wait) % bookmarkGrid; apart != 0 {
			t.Errorf("two watches' bookmarks are %v apart", apart)
		}
	})
}
