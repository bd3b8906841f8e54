package repair

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

func openCluster(t *testing.T, config string) *adminapi.Client {
	file := filepath.Join(t.TempDir(), "cluster.yaml")
	if err := os.WriteFile(file, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	client, err := adminapi.OpenFile(file, "", "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func openStriped(t *testing.T) (*adminapi.Client, *topology.Shard) {
	client := openCluster(t, "shards: [{name: events, stripes: 2, replicas: 1}, default]")
	return client, client.Cluster.Shards[slices.IndexFunc(client.Cluster.Shards, func(s *topology.Shard) bool { return len(s.Stripes) > 0 })]
}

// playReplica answers for a replica, and takes no orders.
func playReplica(t *testing.T, r *topology.Replica, status func() replica.Status) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			http.Error(w, "a log was chosen", http.StatusConflict)
			return
		}
		if request.URL.Path == "/forgotten-deletes" {
			_, _ = io.WriteString(w, "[]")
			return
		}
		s := status()
		s.ID = r.ID
		_ = json.NewEncoder(w).Encode(s)
	}))
	t.Cleanup(server.Close)
	r.AdminAddress = server.Listener.Addr().String()
}

func TestRecoverDoesNotTakeAnUnreadLogForAnEmptyOne(t *testing.T) {
	client := openCluster(t, "shards: [default]")
	shard := client.Cluster.Default()
	for i, status := range []replica.Status{{LastTerm: 2, LastIndex: 5}, {}, {LogClosed: true, Waiting: "reading the log"}} {
		status.Role = replica.RoleRecovering
		playReplica(t, shard.Replicas[i], func() replica.Status { return status })
	}
	if err := recoverVetted(t.Context(), settleFor, client, shard, "", true, io.Discard, func(*replica.Status) error { return nil }); err == nil || !strings.Contains(err.Error(), "default-3 has not opened its log") {
		t.Errorf("got %v", err)
	}
}

func TestRecoverWaitsForALogThatIsBeingRead(t *testing.T) {
	t.Parallel()
	client := openCluster(t, "shards: [default]")
	shard, began := client.Cluster.Default(), time.Now()
	for i, r := range shard.Replicas {
		playReplica(t, r, func() replica.Status {
			if i == 2 && time.Since(began) < settleFor*5/4 {
				return replica.Status{Role: replica.RoleRecovering, LogClosed: true}
			}
			return replica.Status{Role: replica.RoleRecovering, LastIndex: uint64(5 + i)}
		})
	}
	if err := Recover(t.Context(), client, shard, "", false, io.Discard); !errors.Is(err, errUnconfirmed) || !strings.Contains(err.Error(), "the log of default-3") {
		t.Errorf("got %v", err)
	}
}

func TestRecoverLeavesAShardThatElectsSlowly(t *testing.T) {
	t.Parallel()
	client := openCluster(t, "shards: [default]")
	shard, began := client.Cluster.Default(), time.Now()
	for i, role := range []string{replica.RoleFollower, replica.RoleFollower, replica.RoleRecovering} {
		playReplica(t, shard.Replicas[i], func() replica.Status {
			if i == 0 && time.Since(began) > settleFor*5/4 {
				return replica.Status{Role: replica.RoleLeader, Healthy: true}
			}
			return replica.Status{Role: role, LastIndex: 5}
		})
	}
	var said strings.Builder
	if err := Recover(t.Context(), client, shard, "", true, &said); err != nil || !strings.Contains(said.String(), "nothing to recover") {
		t.Errorf("got %v:\n%s", err, &said)
	}
}

func TestRecoverSucceedsIfALeaderIsElectedAsItChoosesALog(t *testing.T) {
	t.Parallel()
	client := openCluster(t, "shards: [default]")
	shard := client.Cluster.Default()
	var elected atomic.Bool
	for i, r := range shard.Replicas {
		playReplica(t, r, func() replica.Status {
			if i == 0 && elected.Load() {
				return replica.Status{Role: replica.RoleLeader, Healthy: true}
			}
			return replica.Status{Role: replica.RoleRecovering, LastIndex: 5}
		})
	}
	var said strings.Builder
	elect := func(*replica.Status) error { elected.Store(true); return nil }
	if err := recoverVetted(t.Context(), 0, client, shard, "", true, &said, elect); err != nil || !strings.Contains(said.String(), "nothing to recover") {
		t.Errorf("got %v:\n%s", err, &said)
	}
}

func TestRecoverWaitsForVotersThatAreCutOff(t *testing.T) {
	t.Parallel()
	shard := openCluster(t, "shards: [default]").Cluster.Default()
	cutOff := &replica.Status{Role: replica.RoleRecovering, Waiting: "cannot talk to default-3"}
	unproven := &replica.Status{Role: replica.RoleRecovering, Waiting: "asking the other replicas", CutOff: []string{"default-3"}}
	if !mostVote(shard, []*replica.Status{cutOff, cutOff, nil}) {
		t.Error("two voters of three get no time to elect")
	}
	if mostVote(shard, []*replica.Status{cutOff, unproven, nil}) {
		t.Error("an unproven replica passes for a voter")
	}
}

func TestRecoverWaitsForNoElectionAmongLearners(t *testing.T) {
	t.Parallel()
	client := openCluster(t, "shards: [default]")
	shard := client.Cluster.Default()
	for i, role := range []string{replica.RoleRecovering, replica.RoleFollower, replica.RoleFollower} {
		playReplica(t, shard.Replicas[i], func() replica.Status {
			return replica.Status{Role: role, LastIndex: 5, Voters: []uint64{shard.Replicas[0].RaftID}}
		})
	}
	var said strings.Builder
	if err := Recover(t.Context(), client, shard, "", false, &said); !errors.Is(err, errUnconfirmed) || strings.Contains(said.String(), "elect a leader") {
		t.Errorf("got %v:\n%s", err, &said)
	}
}

func TestRecoverWaitsForAStripeWhileItsClaimIsWorkedOn(t *testing.T) {
	for _, refused := range []bool{false, true} {
		client, shard := openStriped(t)
		const patience = 2 * askWithin
		began := time.Now()
		for _, group := range []*topology.Shard{shard, shard.Stripes[0]} {
			playReplica(t, group.Replicas[0], func() replica.Status { return replica.Status{Role: replica.RoleLeader} })
		}
		playReplica(t, shard.Stripes[1].Replicas[0], func() replica.Status {
			return replica.Status{Role: replica.RoleLeader, AwaitsOrder: time.Since(began) < patience*3/2, Disowned: refused}
		})
		if err := awaitRejoining(t.Context(), client, shard, patience, io.Discard); (err != nil) != refused {
			t.Errorf("with refused=%v, got %v", refused, err)
		}
	}
}

func TestRecoverRefusesADeleteThatOnlyTheLostReplicasHeld(t *testing.T) {
	for _, c := range []struct {
		order, stripe int64 // their revisions
		refused       bool
	}{{5, 5, true}, {10, 5, false}, {5, 10, false}} {
		client, shard := openStriped(t)
		for group, s := range map[*topology.Shard]replica.Status{
			shard: {Revision: c.order}, shard.Stripes[0]: {Revision: c.stripe}, shard.Stripes[1]: {Revision: 20, ForgottenDelete: 10},
		} {
			s.LastIndex = 2
			playReplica(t, group.Replicas[0], func() replica.Status { return s })
		}
		if err := checkLostDeletes(t.Context(), client, shard); (err != nil) != c.refused {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestARepeatedDeleteIsLackingUnlessAStripeHasItsOriginal(t *testing.T) {
	repeater := replica.Status{Revision: 100, RepeatedDelete: 10}
	for name, c := range map[string]struct {
		after   int64
		other   replica.Status
		lacking bool
	}{
		"no other has it":            {5, replica.Status{Revision: 9}, true},
		"another has it as a repeat": {5, repeater, true},
		"another has the original":   {5, replica.Status{Revision: 10}, false},
		"and an older repeat":        {5, replica.Status{Revision: 10, RepeatedDelete: 5}, false},
		"it was not missed":          {10, repeater, false},
	} {
		if got := lackDeleteAfter([]replica.Status{{Revision: c.after}, repeater, c.other}, c.after); got != c.lacking {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// playLateStripe answers for a stripe's only replica, which has not opened its log until it is told to stand down.
func playLateStripe(t *testing.T, r *topology.Replica, loaded replica.Status) {
	var opened, forced atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		opened.CompareAndSwap(false, request.URL.Path == "/stand-down")
		forced.CompareAndSwap(false, request.URL.Path == "/force")
		s := replica.Status{LogClosed: true}
		if opened.Load() {
			s = loaded
		}
		if s.ID = r.ID; forced.Load() {
			s.Role, s.Healthy, s.AwaitsOrder = replica.RoleLeader, true, true
		}
		_ = json.NewEncoder(w).Encode(s)
	}))
	t.Cleanup(server.Close)
	r.AdminAddress = server.Listener.Addr().String()
}

func TestAStripeThatStartsLateIsAskedForItsDeletesToo(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		late replica.Status
		want string
	}{
		"a repeat":        {replica.Status{LastIndex: 2, Revision: 20, RepeatedDelete: 10}, "missed a range delete"},
		"a forgotten one": {replica.Status{LastIndex: 2, Revision: 20, ForgottenDelete: 10}, "missed a range delete"},
		"neither":         {replica.Status{LastIndex: 2, Revision: 20}, "a log was chosen"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, shard := openStriped(t)
			behind := replica.Status{Role: replica.RoleRecovering, LastIndex: 2, Revision: 5}
			playReplica(t, shard.Replicas[0], func() replica.Status { return behind })
			playLateStripe(t, shard.Stripes[0].Replicas[0], behind)
			playLateStripe(t, shard.Stripes[1].Replicas[0], c.late)
			if err := RecoverStriped(t.Context(), client, shard, "", true, io.Discard); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestRecoverDoesNotChooseBetweenARestoreAndOtherData(t *testing.T) {
	t.Parallel()
	restored := replica.Status{LastIndex: 1, LastTerm: 1, History: 7, Origin: 3}
	for name, c := range map[string]struct {
		other replica.Status
		want  string
	}{
		"an old log":                      {replica.Status{LastIndex: 9, LastTerm: 2, History: 5}, "--from"},
		"an old log from the same backup": {replica.Status{LastIndex: 9, LastTerm: 2, History: 5, Origin: 3}, "--from"},
		"another backup":                  {replica.Status{LastIndex: 1, LastTerm: 1, History: 7, Origin: 4}, "--from"},
		"an empty founder":                {replica.Status{LastIndex: 1, LastTerm: 1}, "--from"},
		"the same backup, a moment later": {replica.Status{LastIndex: 1, LastTerm: 1, History: 8, Origin: 3}, "repeat with"},
		"the same restore, which has run": {replica.Status{LastIndex: 9, LastTerm: 2, History: 7, Origin: 3}, "repeat with"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := planRecovery(t, c.other, restored, restored); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestRecoverSaysThatItDropsWhatFollowsAGap(t *testing.T) {
	t.Parallel()
	said, err := planRecovery(t, replica.Status{LastIndex: 5, Gap: true}, replica.Status{LastIndex: 4}, replica.Status{})
	if !errors.Is(err, errUnconfirmed) || !strings.Contains(said, "default-1: also holds later writes") || strings.Contains(said, "default-2: also") {
		t.Errorf("got %v:\n%s", err, said)
	}
}

// planRecovery runs Recover without consent, on three replicas that are recovering.
func planRecovery(t *testing.T, statuses ...replica.Status) (string, error) {
	client := openCluster(t, "shards: [default]")
	shard := client.Cluster.Default()
	for i, status := range statuses {
		status.Role = replica.RoleRecovering
		playReplica(t, shard.Replicas[i], func() replica.Status { return status })
	}
	var said strings.Builder
	err := Recover(t.Context(), client, shard, "", false, &said)
	return said.String(), err
}
