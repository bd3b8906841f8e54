package kubernetes

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// This follows the steps of docs/kubelet-drill.md for separate machines, with all of them on this one.
func TestKubeletsInParts(t *testing.T) {
	needKubernetes(t)
	t.Parallel()
	keyspace, program, dir := harness.Binary(t, false), harness.GatewayBinary(t), t.TempDir()
	port, reservation, err := host.ReservePorts()
	must(t, err)
	defer reservation.Close()
	command := func(program, args string, more ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), program, append(strings.Fields(args), more...)...)
		cmd.Dir = dir
		return cmd
	}
	start := func(cmd *exec.Cmd) {
		must(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() }) // it was ended
	}

	must(t, os.WriteFile(filepath.Join(dir, "cluster.yaml"), fmt.Appendf(nil, "port: %d\nmachines: [{name: a, address: 127.0.0.1}]", port), 0o600))
	prepare := fmt.Sprintf("drill prepare kit --config cluster.yaml --direct events,leases --apiservers 127.0.0.1:%d --gateways 127.0.0.1:%d", port+190, port+192)
	if out, err := command(program, prepare, "--keyspace", keyspace).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	must(t, os.Rename(filepath.Join(dir, "kit"), filepath.Join(dir, "copy")))
	store := command(keyspace, "host --config copy/cluster.yaml --machine a --init")
	store.Cancel = func() error { return store.Process.Signal(syscall.SIGTERM) }
	t.Cleanup(func() { must(t, host.Release(filepath.Join(dir, "keyspace-data"))) })
	start(store)
	start(command(program, "drill run copy apiserver-1", "--keyspace", keyspace))
	start(command(program, "drill run copy gateway-1"))
	g := gateway{metricsURL: fmt.Sprintf("http://127.0.0.1:%d/metrics", port+193)}
	eventually(t, patience, "direct writes", func() bool { return strings.Contains(page(g.metricsURL), `direct{write="patch events"} 1`) })
	start(command(program, "drill run copy controllers"))

	var parts sync.WaitGroup
	var stored [2]int64
	for i, part := range []string{"a", "b"} {
		parts.Go(func() {
			report := drillKubelets(t, "nodes", filepath.Join(dir, "copy"), part, "--parts", "2")
			stored[i] = report.Seconds.Flow(record.Events).Stored
			text, _ := json.Marshal(report) // it came from JSON
			if err := os.WriteFile(filepath.Join(dir, part), text, 0o600); err != nil {
				t.Error(err)
			}
		})
	}
	parts.Wait()
	all := checkedReport(t, "merge", filepath.Join(dir, "a"), filepath.Join(dir, "b")).Seconds.Flow(record.Events)
	if min(stored[0], stored[1]) == 0 || all.Stored != stored[0]+stored[1] || all.Delivered != all.Stored || g.answered(t, "event") == 0 {
		t.Errorf("the parts stored %v, which merge into %d stored and %d delivered. The gateway wrote %d", stored, all.Stored, all.Delivered, g.answered(t, "event"))
	}
	if out, err := command(program, "drill merge a a").CombinedOutput(); err == nil || !strings.Contains(string(out), "twice") {
		t.Errorf("a part was merged with itself: %s", out)
	}
}
