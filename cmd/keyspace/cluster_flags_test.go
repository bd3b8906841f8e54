package main

import (
	"strings"
	"testing"
)

// Each command here fails before it calls any machine, with an error that shows what it went by.
func TestEnvironmentStandsInForFlagsThatAreLeftOut(t *testing.T) {
	t.Chdir(t.TempDir())
	writeFile(t, "cluster.yaml", "tls: {dir: certs}\n")
	succeed(t, "certs", "--config", "cluster.yaml")
	refused := func(want string, args ...string) {
		t.Helper()
		if _, err := execute(t, args...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", args, err, want)
		}
	}

	t.Setenv("KEYSPACE_CONFIG", "")
	t.Setenv("KEYSPACE_DIR", "by-environment")
	refused("by-environment", "status")
	refused("by-flag", "status", "--dir", "by-flag")
	refused("name it with --config", "apply")

	t.Setenv("KEYSPACE_CONFIG", "cluster.yaml")
	t.Setenv("KEYSPACE_CERT", "certs/admin-operator.crt")
	t.Setenv("KEYSPACE_KEY", "certs/admin-operator.key")
	refused("cluster.yaml has no id", "apply")
	refused("import needs a machine's certificate", "import", "--from", "etcd.invalid:2379")
	refused("by-flag", "status", "--dir", "by-flag")
	refused("by-flag.yaml", "apply", "--config", "by-flag.yaml")
	refused("has the role client", "status", "--cert", "certs/client-kube-apiserver.crt", "--key", "certs/client-kube-apiserver.key")
}
