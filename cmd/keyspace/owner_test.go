package main

import (
	"os"
	"syscall"
	"testing"
)

func TestRootLeavesAServicesFilesToIt(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	t.Chdir(t.TempDir())
	writeFile(t, "cluster.yaml", "tls: {dir: certs}\nshards: [{name: default, replicas: 1}]\nmachines: [{name: a, address: 127.0.0.1}]\n")
	succeed(t, "certs", "--config", "cluster.yaml")
	for name, command := range map[string][]string{"cluster.yaml": {"plan", "cluster.yaml"}, "certs/peer-a.key": {"certs", "--config", "cluster.yaml", "--renew"}} {
		const user, group = 4242, 4343
		if err := os.Chown(name, user, group); err != nil {
			t.Skip("this root cannot give files away:", err)
		}
		succeed(t, command...)
		info, err := os.Stat(name)
		if err != nil {
			t.Fatal(err)
		}
		if owner := info.Sys().(*syscall.Stat_t); owner.Uid != user || owner.Gid != group {
			t.Errorf("%s belongs to %d:%d after `keyspace %s`", name, owner.Uid, owner.Gid, command[0])
		}
	}
}
