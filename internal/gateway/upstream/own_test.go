package upstream

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestA401IsDoubtedOnlyUntilItsAPIServerHasBeenReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(Server)
		s.health.Store(unready)
		for _, which := range []string{"first", "next"} {
			if time.Sleep(2 * longestStart); !s.MayMistakeToken(http.StatusUnauthorized) {
				t.Errorf("the %s process is believed before it was ready", which)
			}
			if s.start.end(time.Now()); s.MayMistakeToken(http.StatusUnauthorized) {
				t.Errorf("the %s process is doubted while it drains", which)
			}
			s.start.begin()
		}
	})
}
