package repair

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
)

// An orderingReplica has forgotten the range deletes up to a revision. With no role it is down.
type orderingReplica struct {
	role      string
	forgotten int64
	silences  int64 // how often it fails to say so
}

func (o orderingReplica) play(t *testing.T, r *topology.Replica) {
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		switch {
		case o.role != "" && request.URL.Path == "/status":
			_ = json.NewEncoder(w).Encode(replica.Status{ID: r.ID, Role: o.role, Healthy: o.role == replica.RoleLeader, LastIndex: 2, Revision: 20})
		case o.role != "" && asked.Add(1) > o.silences:
			_ = json.NewEncoder(w).Encode([]state.ForgottenDelete{{Revision: o.forgotten}, {}})
		default:
			http.Error(w, "no answer", http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(server.Close)
	r.AdminAddress = server.Listener.Addr().String()
}

func TestRecoverDoesNotTakeAnOrderingGroupsSilenceForConsent(t *testing.T) {
	t.Parallel()
	const leader, follower = replica.RoleLeader, replica.RoleFollower
	const missed, unknown, chosen = "missed a range delete", "does not say", "a log was chosen"
	for name, c := range map[string]struct {
		order [3]orderingReplica
		whole bool // the command names the shard, and not its stripe
		from  string
		want  string
	}{
		"nothing was missed":             {order: [3]orderingReplica{{leader, 5, 0}}, want: chosen},
		"the leader answers late":        {order: [3]orderingReplica{{leader, 10, 2}, {follower, 0, 0}}, want: missed},
		"only a stale follower answers":  {order: [3]orderingReplica{{follower, 0, 0}}, want: unknown},
		"the operator names the replica": {from: "events-s0-1", want: chosen},
		"a lost group answers late":      {order: [3]orderingReplica{{replica.RoleRecovering, 10, 2}, {replica.RoleRecovering, 0, 0}}, whole: true, want: missed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := openCluster(t, "shards: [{name: events, stripes: 2}, default]")
			shard := client.Cluster.Shard("events")
			for i, o := range c.order {
				o.play(t, shard.Replicas[i])
			}
			for _, stripe := range shard.Stripes {
				for _, r := range stripe.Replicas {
					playReplica(t, r, func() replica.Status { return replica.Status{Role: replica.RoleRecovering, LastIndex: 2, Revision: 5} })
				}
			}
			restart, group := Recover, shard.Stripes[0]
			if c.whole {
				restart, group = RecoverStriped, shard
			}
			if err := restart(t.Context(), client, group, c.from, true, io.Discard); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v", err)
			}
		})
	}
}
