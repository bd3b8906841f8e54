package harness

import "testing"

// `make test-programs` runs this first, so that no compiler takes the cores from other tests' clusters.
func TestProgramsBuild(t *testing.T) {
	builds := map[string]func(*testing.T){
		"plain":   func(t *testing.T) { Binary(t, false) },
		"faults":  func(t *testing.T) { Binary(t, true) },
		"gateway": func(t *testing.T) { GatewayBinary(t) },
		"next":    func(t *testing.T) { Next(t) },
		"halting": func(t *testing.T) { Halting(t) },
		"etcd":    func(t *testing.T) { (&Cluster{t: t}).EtcdProgram() },
		"etcdutl": func(t *testing.T) { (&Cluster{t: t}).tool(etcdutl) },
	}
	for _, commit := range Releases {
		builds[commit] = func(t *testing.T) { Release(t, commit) }
	}
	for name, build := range builds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			build(t)
		})
	}
}
