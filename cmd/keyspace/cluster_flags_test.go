package main

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/host/adminapi"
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

func TestACommandTakesUpARenewedCertificate(t *testing.T) {
	dir := t.TempDir()
	config, own := filepath.Join(dir, "cluster.yaml"), filepath.Join(dir, "certs", "admin-operator")
	writeFile(t, config, "tls: {dir: certs}\n")
	certs := []string{"certs", "--config", config, "--out", filepath.Dir(own)}
	succeed(t, certs...)
	cmd := onFile(&cobra.Command{}, func(client *adminapi.Client, _ []string) error {
		presented := client.Trust.ClientTLS().GetClientCertificate
		first, _ := presented(nil)
		succeed(t, append(certs, "--renew")...)
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(50 * time.Millisecond) {
			if now, _ := presented(nil); !now.Leaf.Equal(first.Leaf) {
				return nil
			}
		}
		return errors.New("it presents its first certificate")
	})
	cmd.SetErr(io.Discard)
	cmd.SetArgs([]string{"--config", config, "--cert", own + ".crt", "--key", own + ".key"})
	if err := cmd.Execute(); err != nil {
		t.Error(err)
	}
}
