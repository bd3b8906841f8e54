package replica_test

import (
	"net"
	"net/http"
	"strings"
	"testing"
)

// A firewall can refuse connections for a keeper that runs, so only an answer shows that its token is gone.
func TestVouchWaitsForAKeeperThatIsSilentOrRefusesConnections(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	sealed, keeper, other := s.replicas()[0], s.replicas()[1], s.replicas()[2]
	for _, r := range s.replicas() { // replicas on one machine do not seal
		s.stop(r)
		r.Machine = new(*r.Machine)
	}
	s.start(sealed)
	s.start(keeper)
	s.mustPut("key", "value")
	s.awaitReady(sealed, keeper)
	s.stop(sealed)
	s.stop(keeper)
	paused, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", keeper.Address)
	s.must(err)
	s.start(sealed)
	s.start(other)
	s.await("it to ask its peers", func() bool { return strings.Contains(s.statusOf(sealed).Waiting, "which may hold writes") })
	wantRefusal := func() {
		t.Helper()
		if answer := s.admin(sealed, http.MethodPost, "/vouch"); !strings.Contains(answer.Body.String(), "kept by "+keeper.ID) {
			t.Fatalf("vouch answers %q", answer.Body)
		}
	}
	wantRefusal()
	s.must(paused.Close())
	wantRefusal()
	s.start(keeper)
	s.mustPut("other", "value")
	s.awaitReady(sealed)
	s.wantValue("value")
}
