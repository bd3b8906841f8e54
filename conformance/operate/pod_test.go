package operate

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
)

type probe struct {
	HTTPGet struct{ Host, Port, Path string } `yaml:"httpGet"`
}

// This runs the manifest's own command and probes, as a kubelet would, with its paths and port moved.
func TestTheStaticPodSurvivesRestartsAndAnswersProbes(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	config := filepath.Dir(f.ConfigFile)
	write(t, f.ConfigFile, fmt.Sprintf("port: %d\nshards: [default]\ntls: {dir: certs}\nmachines:\n%s", f.Port+1, machine("a")))
	run(t, f.Cluster, "plan", f.ConfigFile)
	run(t, f.Cluster, "certs", "--config", f.ConfigFile, "--out", filepath.Join(config, "certs"))
	var pod struct {
		Spec struct {
			Containers []struct {
				Command   []string
				Startup   probe `yaml:"startupProbe"`
				Liveness  probe `yaml:"livenessProbe"`
				Readiness probe `yaml:"readinessProbe"`
			}
		}
	}
	moved := strings.NewReplacer("/etc/keyspace", config, "/var/lib/keyspace", f.Dir, "2378", fmt.Sprint(f.Port))
	check(t, yaml.Unmarshal([]byte(moved.Replace(read(t, "../../deploy/keyspace-pod.yaml"))), &pod))
	container := pod.Spec.Containers[0]
	await := func(p probe, want int) {
		f.waitUntil(fmt.Sprint(p.HTTPGet.Path, " to give ", want), func() bool {
			response, err := http.Get("http://" + p.HTTPGet.Host + ":" + p.HTTPGet.Port + p.HTTPGet.Path)
			return err == nil && response.Body.Close() == nil && response.StatusCode == want
		})
	}
	start := func() (stop func()) {
		p := f.Spawn(append(append([]string{f.Executable}, container.Command[1:]...), "--machine=a")...)
		await(container.Startup, http.StatusOK)
		await(container.Liveness, http.StatusOK)
		return func() {
			p.Signal(syscall.SIGTERM)
			check(t, p.Wait())
		}
	}

	check(t, os.MkdirAll(f.Dir, 0o700))
	write(t, filepath.Join(f.Dir, "init"), "")
	stop := start()
	await(container.Readiness, http.StatusOK)
	client := f.Dial(credentials(t, filepath.Join(config, "certs"), "client-kube-apiserver"), f.Endpoints("")...)
	put(t, client, "key", "kept")
	stop()

	stop = start()
	await(container.Readiness, http.StatusOK)
	expect(t, client, "key", "kept")
	stop()

	// With its disk gone it waits for peers, and does not found an empty cluster.
	check(t, host.Release(f.Dir))
	check(t, os.RemoveAll(f.Dir))
	stop = start()
	f.WaitFor("a replica to wait", func(s adminapi.Status) bool { return harness.Shard(s, "default").Replicas[0].Role == "recovering" })
	await(container.Readiness, http.StatusServiceUnavailable)
	stop()
}
