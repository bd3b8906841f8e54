package faults

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
)

// Leases have keys in three shards, of which one is striped, while replicas and routers fail and a backup is taken.
func TestLeasesAcrossShardsMeetFaults(t *testing.T) {
	t.Parallel()
	const config = "shards: [pods, {name: events, stripes: 2, replicas: 1}]\nlanes: [{name: main, unified: true}]"
	c := harness.Start(t, harness.Options{Config: config, Args: []string{"--no-restart"}})
	h := startHolders(t, c.Client(""), "/held/", "/registry/pods/held/", "/registry/events/held/")
	dice := rand.New(rand.NewPCG(*seed, 0))
	for range *rounds {
		time.Sleep(time.Second)
		c.Kill("default-1", "default-2", "default-3") // its clock stands still, so leases outlast their parts
		time.Sleep((briefTTL + 1) * time.Second)
		c.Restart("default-1", "default-2", "default-3")
		c.WaitReady()
		for _, shard := range []string{"default", "pods", "events", ""} {
			strike(t, c, dice, shard)
		}
	}
	backup, began := filepath.Join(t.TempDir(), "backup"), time.Now()
	if out, err := c.Run("backup", backup, "--dir", c.Dir); err != nil {
		t.Fatal(err, out)
	}
	ended := time.Now()
	h.finish()
	if out, err := c.Run("check", "--dir", c.Dir); err != nil {
		t.Errorf("the replicas are not alike: %v\n%s", err, out)
	}
	c.KillAll()
	restored := harness.Start(t, harness.Options{Config: config, Args: []string{"--restore", backup}})
	h.checkRestored(restored.Client(""), began, ended)
}

// strike kills or pauses a replica of a shard, or else a router, for up to a little over briefTTL.
// A follower fails together with its leader, and loses its disk if it is killed.
func strike(t *testing.T, c *harness.Cluster, dice *rand.Rand, shard string) {
	victims, emptied := []string{"main-a"}, ""
	if shard != "" {
		replicas := harness.Shard(c.WaitReady(), shard).AllReplicas()
		drawn := replicas[dice.IntN(len(replicas))]
		if victims = []string{drawn.ID}; drawn.Role == "follower" {
			victims, emptied = slices.Compact(append(victims, c.Leader(shard))), drawn.DataDir
		}
	}
	outage, pause := time.Duration(dice.IntN(briefTTL*1250))*time.Millisecond, dice.IntN(2) == 0
	t.Logf("%s: %v fail for %v; paused: %t", time.Now().Format(time.StampMilli), victims, outage, pause)
	if pause {
		c.Pause(victims...)
		time.Sleep(outage)
		c.Resume(victims...)
	} else {
		c.Kill(victims...)
		if err := os.RemoveAll(emptied); err != nil {
			t.Fatal(err)
		}
		time.Sleep(outage)
		c.Restart(victims...)
	}
	c.WaitReady()
	time.Sleep(time.Second)
}
