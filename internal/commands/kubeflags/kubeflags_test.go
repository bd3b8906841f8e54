package kubeflags

import (
	"cmp"
	"regexp"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestFor(t *testing.T) {
	for _, c := range []struct {
		name, shards string
		unifiedOnly  bool
		want         string // with each port's name in place of its URLs
		err          string
		prefix       string
		notes        int
	}{
		{
			name: "default layout",
			want: "--etcd-servers=default --etcd-servers-overrides=/events#events,/nodes#nodes,/pods#pods,coordination.k8s.io/leases#leases",
		},
		{name: "another prefix", prefix: "/clusters/a", shards: "[leases]", want: "--etcd-servers=default --etcd-servers-overrides=coordination.k8s.io/leases#leases"},
		{name: "no prefix", prefix: "/", shards: "[pods]", want: "--etcd-servers=default --etcd-servers-overrides=/pods#pods"},
		{name: "unified only", unifiedOnly: true, want: "--etcd-servers=unified"},
		{name: "one shard", shards: "[default]", want: "--etcd-servers=default"},
		{
			name: "a custom resource", shards: "[pods, {name: sales, prefixes: [/registry/example.com/sales/]}]",
			want: "--etcd-servers=unified --etcd-servers-overrides=/pods#pods",
		},
		{name: "Services", shards: "[{name: services, prefixes: [/registry/services/specs/]}]", want: "--etcd-servers=unified"},
		{
			name: "a shard around the prefix", prefix: "/clusters/a", shards: "[pods, {name: clusters, prefixes: [/clusters/]}]",
			want: "--etcd-servers=clusters --etcd-servers-overrides=/pods#pods",
		},
		{name: "a shard for other clients", shards: "[{name: locks, prefixes: [/locks/]}]", want: "--etcd-servers=default"},
		{name: "striped resources", shards: "[{name: events, stripes: 2}, {name: pods, stripes: 2}]", want: "--etcd-servers=default --etcd-servers-overrides=/events#events,/pods#pods", notes: 1},
		{name: "part of a custom resource", shards: "[{name: eu, prefixes: [/registry/example.com/sales/eu/]}]", err: "only a part of /registry/example.com/sales/"},
		{name: "part of a resource with no override", shards: "[{name: eu, prefixes: [/registry/cronjobs/eu/]}]", err: "only a part of /registry/cronjobs/"},
		{name: "whole groups", shards: "[{name: eu, prefixes: [/registry/example.com/, /registry/services/]}]", want: "--etcd-servers=unified"},
		{name: "part of a resource", shards: "[{name: live, prefixes: [/registry/leases/kube-node-lease/]}]", err: "only a part of /registry/leases/"},
	} {
		t.Run(c.name, func(t *testing.T) {
			cluster, err := topology.Parse([]byte("etcd_prefix: " + c.prefix + "\nshards: " + c.shards))
			if err != nil {
				t.Fatal(err)
			}
			flags, notes, err := For(cluster, Options{UnifiedOnly: c.unifiedOnly})
			if (err != nil) != (c.err != "") || err != nil && !strings.Contains(err.Error(), c.err) {
				t.Fatalf("got error %v, want %q", err, c.err)
			}
			got := strings.Join(flags, " ")
			name := func(s *topology.Shard, name string) {
				for before, between := range map[string]string{"=": ",", "#": ";"} {
					got = strings.ReplaceAll(got, before+"http://"+strings.Join(cluster.Endpoints(s), between+"http://"), before+name)
				}
			}
			name(nil, "unified")
			for _, s := range cluster.Served() {
				name(s, s.Name)
			}
			if want := c.want + " --etcd-prefix=" + cmp.Or(c.prefix, "/registry") + " " + uncachedLeases; err == nil && got != want {
				t.Errorf("got  %s\nwant %s", got, want)
			}
			if len(notes) != c.notes {
				t.Errorf("got notes %q", notes)
			}
		})
	}
}

func TestAnApiserverGetsItsOwnRoutersAndAtLeastTwo(t *testing.T) {
	cluster, err := topology.Parse([]byte(`
machines: [s1, s2, s3, {name: a, runs: routers}, {name: b, runs: routers}, {name: c, runs: routers}]
shards: [leases, events]
lanes:
  - {name: events, shards: [events], routers: 6, machines: [a, b, c]}
  - {name: leases, shards: [leases], routers: 3, machines: [a, b, c]}
  - {name: main, shards: [default], unified: true, routers: 3, machines: [s1, s2, s3]}`))
	if err != nil {
		t.Fatal(err)
	}
	for machine, leases := range map[string]string{"a": "a;b", "b": "b;c", "c": "c;a"} {
		flags, notes, err := For(cluster, Options{Machine: cluster.Machine(machine), Force: true})
		got := regexp.MustCompile(`http://|:\d+`).ReplaceAllString(strings.Join(flags[:2], " "), "")
		want := "--etcd-servers=s1,s2 --etcd-servers-overrides=/events#" + machine + ";" + machine + ",coordination.k8s.io/leases#" + leases
		if err != nil || got != want || len(notes) != 1 || !strings.Contains(notes[0], "for leases, default,") {
			t.Errorf("%s: got %s with %q and %v, want %s", machine, got, notes, err, want)
		}
	}
}

func TestAFlowSchemaTakesOnlyANamespace(t *testing.T) {
	for name, ok := range map[string]bool{"shop-1": true, "123": true, "": false, "*": false, "a\nkind: Pod": false, "Shop": false} {
		if objects, err := FlowSchema(name); (err == nil) != ok || ok && !strings.Contains(objects, `namespaces: ["`+name+`"]`) {
			t.Errorf("%q: %v\n%s", name, err, objects)
		}
	}
}

func TestAMarkedMachineLeavesItsEarlierRoutersOut(t *testing.T) {
	cluster, err := topology.Parse([]byte("{machines: [{name: a, apiserver: true}, b, c], shards: [default], placement: {main-a: a, main-b: b}}"))
	if err != nil {
		t.Fatal(err)
	}
	want := "--etcd-servers=http://" + cluster.Router("main-a-a").Ports[1].Address + ",http://" + cluster.Router("main-a-b").Ports[1].Address
	if flags, notes, err := For(cluster, Options{Machine: cluster.Machine("a")}); err != nil || flags[0] != want || len(notes) > 0 {
		t.Errorf("got %v with %q and %v, want %s", flags, notes, err, want)
	}
}
