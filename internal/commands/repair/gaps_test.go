package repair

import (
	"strings"
	"testing"

	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/consensus"
)

func TestRecoverChoosesNoLogWhileAGapCanBeFilled(t *testing.T) {
	t.Parallel()
	leaper := replica.Status{LastTerm: 2, LastIndex: 5, Gap: true, GapEnd: consensus.Position{Term: 2, Index: 100}, TailEnd: consensus.Position{Term: 3, Index: 120}}
	const refusal, choice = "has yet to fetch entries 6 to 100 from default-2", "from the log of default-2"
	for name, c := range map[string]struct {
		other      replica.Status
		from, want string
	}{
		"the other has the gap":          {replica.Status{LastTerm: 2, LastIndex: 100}, "", refusal},
		"and more, of a deposed leader":  {replica.Status{LastTerm: 2, LastIndex: 130}, "", refusal},
		"and the operator names it":      {replica.Status{LastTerm: 2, LastIndex: 100}, "default-2", choice},
		"it has what follows too":        {replica.Status{LastTerm: 3, LastIndex: 120}, "", choice},
		"it has only a part of the gap":  {replica.Status{LastTerm: 2, LastIndex: 99}, "", choice},
		"its log is of another founding": {replica.Status{LastTerm: 2, LastIndex: 100, History: 7}, "", "different foundings"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := openCluster(t, "shards: [default]")
			shard := client.Cluster.Default()
			for i, status := range []replica.Status{leaper, c.other, {}} {
				status.Role = replica.RoleRecovering
				playReplica(t, shard.Replicas[i], func() replica.Status { return status })
			}
			var said strings.Builder
			err := recoverVetted(t.Context(), 0, client, shard, c.from, false, &said, func(*replica.Status) error { return nil })
			if err == nil || !strings.Contains(err.Error(), c.want) || !strings.Contains(said.String(), "later writes (entries 101 to 120)") {
				t.Errorf("got %v:\n%s", err, &said)
			}
		})
	}
}
