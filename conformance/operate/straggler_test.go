package operate

import (
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/catalog"
)

// startWithStraggler returns a cluster whose machine c was down for `finalize`, and is back with the last release.
func startWithStraggler(t *testing.T) upgrade {
	u := startUpgradeOf(t, harness.Release(t, harness.RollingRelease), "shards: [default]\n")
	u.install(u.Executable, "a", "b")
	u.change("restart")
	u.waitReady()
	u.stop("c")
	u.change("finalize")
	u.startInstalled("c")
	u.waitUntil("the old replica to answer", func() bool {
		for _, r := range harness.Shard(u.statusOn("a"), "default").Replicas {
			if strings.Contains(r.Problem, "too old") {
				return true
			}
		}
		return false
	})
	return u
}

func TestRestartUpgradesAMachineThatMissedFinalize(t *testing.T) {
	t.Parallel()
	u := startWithStraggler(t)
	u.install(u.Executable, upgraded...)
	u.change("restart")
	u.waitReady()
	u.change("check")
}

func TestAMachineThatMissedFinalizeHoldsUpOnlyChangesOfItsOwn(t *testing.T) {
	t.Parallel()
	u := startWithStraggler(t)
	write(t, u.ConfigFile, read(t, u.ConfigFile)+"admission: {rules: [{prefix: /secret/, deny: true}]}\n")
	u.change("apply")
	u.waitUntil("healing to know that c can take nothing", func() bool {
		out, _ := u.Run("status", "--config", u.ConfigFile)
		return strings.Contains(out, "its supervisor is too old")
	})
	u.edit("{name: c,", "{name: c, disk_rate: 125MiB,") // for which its replica would restart
	refused(t, u.Cluster, "put the newer program back", "apply", "--config", u.ConfigFile)
}

// Its controller would neither heal nor restart that machine.
func TestAMachineThatMissedFinalizeDoesNotKeepTheCatalogsLead(t *testing.T) {
	t.Parallel()
	u := startWithStraggler(t)
	for range 3 {
		resume := u.pauseSupervisors("a", "b")
		time.Sleep(2 * catalog.LeaderLife) // c then asks for their votes
		resume()
		u.waitUntil("a new supervisor to lead the catalog", func() bool {
			view, err := u.admin().Catalog().Leader(patient(t))
			return err == nil && view.Machine != "c"
		})
	}
}
