package kubeflags

import (
	"cmp"
	"strings"
	"testing"

	"keyspace/internal/topology"
)

func TestFor(t *testing.T) {
	for _, c := range []struct {
		name, shards string
		unifiedOnly  bool
		want         string // with each port's name in place of its URLs
		note, err    string
		prefix       string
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
		{name: "a shard for other clients", shards: "[{name: locks, prefixes: [/locks/], partitions: 2}]", want: "--etcd-servers=default"},
		{name: "events by namespace", shards: "[{name: events, partitions: 2}]", want: "--etcd-servers=unified", note: "one namespace"},
		{name: "events by key", shards: "[{name: events, partitions: 2, partition_by: key}]", err: "partitioned by key"},
		{name: "partitioned pods", shards: "[{name: pods, partitions: 2}]", err: "/registry/pods/ is partitioned"},
		{name: "part of a resource", shards: "[{name: live, prefixes: [/registry/leases/kube-node-lease/]}]", err: "only a part of /registry/leases/"},
	} {
		t.Run(c.name, func(t *testing.T) {
			cluster, err := topology.Parse([]byte("etcd_prefix: " + c.prefix + "\nshards: " + c.shards))
			if err != nil {
				t.Fatal(err)
			}
			flags, notes, err := For(cluster, c.unifiedOnly)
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
			for _, s := range cluster.Shards {
				name(s, s.Name)
			}
			if want := c.want + " --etcd-prefix=" + cmp.Or(c.prefix, "/registry"); err == nil && got != want {
				t.Errorf("got  %s\nwant %s", got, want)
			}
			if (len(notes) > 0) != (c.note != "") || !strings.Contains(strings.Join(notes, " "), c.note) {
				t.Errorf("got notes %q, want %q", notes, c.note)
			}
		})
	}
}
