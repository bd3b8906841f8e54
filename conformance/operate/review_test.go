package operate

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

func expectWords(t *testing.T, text string, words ...string) {
	t.Helper()
	for _, word := range words {
		if !strings.Contains(text, word) {
			t.Errorf("%q is not in:\n%s", word, text)
		}
	}
}

func TestBudgetsAreCheckedAndNeedNoRestart(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	write(t, f.ConfigFile, strings.ReplaceAll(read(t, f.ConfigFile), "127.0.0.1}", "127.0.0.1, memory: 4GiB}"))
	f.edit(small, "shards: [{name: leases, budget: 100GiB}, default]\n")
	refused(t, f.Cluster, "the budgets of leases need", "plan", "--check", f.ConfigFile)
	refused(t, f.Cluster, "the budgets of leases need", "plan", f.ConfigFile)
	f.edit("100GiB", "200MiB")
	expectWords(t, run(t, f.Cluster, "plan", f.ConfigFile), "BUDGET", "200 MiB")
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	client := f.Dial(nil, f.waitReady().Endpoints...)
	for i := range 4 {
		put(t, client, fmt.Sprint("/registry/leases/", i), noise(400<<10))
	}
	before := f.statusOn("a")
	budgets := func(want func(leases, other int64) bool) {
		t.Helper()
		f.waitUntil("the budgets", func() bool {
			s := f.statusOn("a")
			return !slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool {
				return !want(s.Shards[0].Replicas[i].BudgetBytes, s.Shards[1].Replicas[i].BudgetBytes)
			})
		})
	}
	other := before.Shards[1].Replicas[0].BudgetBytes

	f.edit("200MiB", "100GiB")
	refused(t, f.Cluster, "the budgets of leases need", "apply", "--config", f.ConfigFile)
	f.edit("100GiB", "1MiB")
	refused(t, f.Cluster, "it would refuse writes", "apply", "--dry-run", "--config", f.ConfigFile)
	f.change("apply", "--force")
	budgets(func(leases, rest int64) bool { return leases == 1<<20 && rest > other })
	if _, err := client.Put(patient(t), "/registry/leases/more", noise(400<<10)); err == nil {
		t.Error("a shard over its new budget took a write")
	}

	f.edit("1MiB", "500MiB")
	text := read(t, f.ConfigFile)
	expectWords(t, f.change("apply", "--dry-run"), "the budget of leases goes from 1.0 MiB to 500 MiB", "the budget of default")
	if f.statusOn("a").Shards[0].Replicas[0].BudgetBytes != 1<<20 || read(t, f.ConfigFile) != text {
		t.Error("a dry run changed the cluster or its file")
	}
	f.change("apply")
	budgets(func(leases, rest int64) bool { return leases == 500<<20 && rest < other })
	put(t, client, "/registry/leases/more", noise(400<<10))
	for _, p := range harness.Processes(f.statusOn("a")) {
		if p.PID != harness.Find(before, p.ID).PID {
			t.Errorf("%s was restarted", p.ID)
		}
	}
}

func leaseRouters(s adminapi.Status) (machines []string) {
	return []string{harness.Find(s, "leases-a").Machine, harness.Find(s, "leases-b").Machine}
}

func TestClientsKeepTheirLastEndpoint(t *testing.T) {
	t.Parallel()
	const key = "/registry/leases/a"
	f := foundFleet(t)
	f.add("d", "e")
	before := f.waitReady()
	homes := leaseRouters(before)
	client := f.Dial(nil, harness.Shard(before, "leases").Endpoints...)
	put(t, client, key, "1")

	expectWords(t, f.change("replace-machine", homes[0], "d", "--dry-run"), "leases-a will go from "+homes[0]+" to d", "leases loses the endpoint", "leases gets the endpoint")
	f.change("replace-machine", homes[0], "d")
	// Another client on the same machine knows the new endpoint, which does not help the first.
	put(t, f.Dial(nil, harness.Shard(f.waitReady(), "leases").Endpoints...), key, "2")
	refused(t, f.Cluster, "clients on 127.0.0.1 (1) use no endpoint of leases that stays", "drain", homes[1], "--config", f.ConfigFile)
	resume := f.pauseSupervisors(homes[1])
	refused(t, f.Cluster, "does not say to whom", "drain", homes[1], "--dry-run", "--config", f.ConfigFile)
	resume()
	put(t, client, key, "3")
	check(t, client.Close())
	f.waitUntil("the router to notice that the client has gone", func() bool {
		_, err := f.Run("drain", homes[1], "--dry-run", "--config", f.ConfigFile)
		return err == nil
	})
	f.change("drain", homes[1])
}

// The lane's names are the addresses of the machines that its one router has before and after, as a DNS name would list them.
func TestALanesNamesSurviveAMove(t *testing.T) {
	t.Parallel()
	const key = "/registry/leases/a"
	f := newFleet(t)
	port := f.Port + 150
	f.edit("machines:\n", fmt.Sprintf("lanes: [{name: main, unified: true}, {name: leases, shards: [leases], routers: 1, machines: [old], port: %d, names: [127.0.0.2]}]\n", port)+
		"machines:\n  - {name: old, address: 127.0.0.2, runs: routers}\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c", "old"} {
		f.start(name, "--init")
	}
	f.edit("\nmachines:\n", "\nmachines:\n  - {name: new, address: 127.0.0.3, runs: routers}\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	f.start("new")
	first := f.Dial(nil, harness.Shard(f.waitReady(), "leases").Endpoints...)
	put(t, first, key, "1")
	refused(t, f.Cluster, "use no endpoint of leases", "replace-machine", "old", "new", "--config", f.ConfigFile)
	check(t, first.Close())

	f.edit("[127.0.0.2]", "[127.0.0.2, 127.0.0.3]")
	f.change("apply")
	flags := run(t, f.Cluster, "kube-flags", "--config", f.ConfigFile)
	expectWords(t, flags, fmt.Sprintf("leases#http://127.0.0.2:%d;http://127.0.0.3:%[1]d", port))
	client := f.Dial(nil, harness.Shard(f.waitReady(), "leases").Endpoints...)
	put(t, client, key, "2")
	f.change("replace-machine", "old", "new")
	expect(t, client, key, "2")
	expectWords(t, run(t, f.Cluster, "kube-flags", "--config", f.ConfigFile), fmt.Sprintf("leases#http://127.0.0.2:%d;http://127.0.0.3:%[1]d", port))
}
