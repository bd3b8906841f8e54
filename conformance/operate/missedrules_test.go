package operate

import (
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/cluster/topology"
)

// firstRouter returns a router, a client of it alone, and the machines that it is not on.
func (f *fleet) firstRouter() (router *topology.Router, client *clientv3.Client, others []string) {
	cluster := f.file()
	router = cluster.Routers[0]
	for _, m := range cluster.Machines {
		if m != router.Machine {
			others = append(others, m.Name)
		}
	}
	return router, f.Dial(nil, router.Ports[0].Address), others
}

func TestANewDirectoryLiftsNoDenial(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	founding := read(t, f.ConfigFile)
	router, client, others := f.firstRouter()
	write(t, f.ConfigFile, founding+hiding)
	f.change("apply")
	f.wipe(router.Machine.Name)
	resume := f.pauseSupervisors(others...)
	f.startFrom(founding, router.Machine.Name)
	f.expectNeverStarts(router.Ports[0].Address)
	resume()
	expectDenied(t, client, "/secret/a", true)
}

func TestAMissedApplyRestoresALiftedDenial(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{"with a change": "watch_progress_interval: 3s\n", "with none": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := foundOneShard(t)
			router, client, _ := f.firstRouter()
			name, own := router.Machine.Name, filepath.Join(t.TempDir(), "own.yaml")
			write(t, f.ConfigFile, read(t, f.ConfigFile)+hiding)
			f.change("apply")
			applied := read(t, f.ConfigFile)
			write(t, own, applied)
			f.stop(name)
			f.start(name, "--config", own)
			f.waitReady()
			gate{fleet: f, own: own}.editOwn(hiding, noRules)
			f.waitUntil("the edit", func() bool { return !isDenied(t, client, "/secret/a") })

			f.stop(name)
			write(t, f.ConfigFile, applied+change)
			f.change("apply")
			f.start(name, "--config", own)
			f.waitReady()
			expectDenied(t, client, "/secret/a", true)
		})
	}
}

func TestAMissedDenialIsLearntWhileAnotherMachineIsDown(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	founding := read(t, f.ConfigFile)
	router, client, others := f.firstRouter()
	f.stop(router.Machine.Name)
	write(t, f.ConfigFile, founding+hiding)
	f.change("apply")
	f.stop(others[0])
	f.startFrom(founding, router.Machine.Name)
	expectDenied(t, client, "/secret/a", true)
	expectDenied(t, client, "/open/a", false)

	f.start(others[0])
	f.waitReady()
	write(t, f.ConfigFile, strings.Replace(read(t, f.ConfigFile), hiding, noRules, 1))
	f.change("apply")
	f.waitUntil("the denial to be lifted", func() bool { return !isDenied(t, client, "/secret/a") })
}

func TestAMachineThatHearsNoPeerAtItsStartLetsNoDeniedClientIn(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	founding := read(t, f.ConfigFile)
	router, client, others := f.firstRouter()
	f.stop(router.Machine.Name)
	write(t, f.ConfigFile, founding+hiding)
	f.change("apply")
	resume := f.pauseSupervisors(others...)
	f.startFrom(founding, router.Machine.Name)
	f.expectNeverStarts(router.Ports[0].Address)
	resume()
	expectDenied(t, client, "/secret/a", true)
}
