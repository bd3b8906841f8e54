package replica_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

// stopSealed returns a stopped shard, of which one replica has sealed its disk with one keeper.
func stopSealed(t *testing.T) (s *testShard, sealed, keeper, other *topology.Replica) {
	s = startShard(t, roomy)
	sealed, keeper, other = s.replicas()[0], s.replicas()[1], s.replicas()[2]
	for _, r := range s.replicas() { // all first, since each reads the others' machines
		s.stop(r)
	}
	for _, r := range s.replicas() { // replicas on one machine do not seal
		r.Machine = new(*r.Machine)
		r.Machine.Name = r.ID
	}
	s.start(sealed)
	s.start(keeper)
	s.mustPut("key", "value")
	s.awaitReady(sealed, keeper)
	s.stop(sealed)
	s.stop(keeper)
	return s, sealed, keeper, other
}

// A firewall can refuse connections for a keeper that runs, so only an answer shows that its token is gone.
func TestVouchWaitsForAKeeperThatIsSilentOrRefusesConnections(t *testing.T) {
	t.Parallel()
	s, sealed, keeper, other := stopSealed(t)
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

// The keeper has restarted and lost its token, and the third replica is dead, so only the operator can end the wait.
func TestASealedReplicaIsVouchedForOnceItsKeeperAnswers(t *testing.T) {
	t.Parallel()
	s, sealed, keeper, other := stopSealed(t)
	s.cutPower()
	vouch := func(r *topology.Replica) *httptest.ResponseRecorder { return s.admin(r, http.MethodPost, "/vouch") }
	s.start(sealed)
	s.await("vouch to name the keeper", func() bool { return strings.Contains(vouch(sealed).Body.String(), "kept by "+keeper.ID) })
	s.start(keeper)
	for _, r := range []*topology.Replica{sealed, keeper} {
		s.await(r.ID+" to wait for the third alone", func() bool {
			return strings.HasPrefix(s.statusOf(r).Waiting, "waiting for "+other.ID+", which may hold writes")
		})
	}
	for _, r := range []*topology.Replica{sealed, keeper} {
		if answer := vouch(r); answer.Code != http.StatusOK {
			t.Fatalf("vouch for %s answers %q", r.ID, answer.Body)
		}
	}
	s.awaitReady(sealed, keeper)
	s.wantValue("value")
	s.mustPut("key", "vouched")
	s.start(other)
	s.awaitReady(s.replicas()...)
	s.stop(keeper)
	s.mustPut("other", "value")
	s.wantValue("vouched")
	if epoch := s.statusOf(sealed).Epoch; epoch != 0 {
		t.Errorf("the shard has begun epoch %d", epoch)
	}
}
