package operate

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/testkit/knownbug"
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
	var broken error
	if _, err := client.Get(patient(t), "/secret/a"); err == nil {
		broken = errors.New("the new directory's router serves a key that the cluster denies")
	}
	knownbug.Shows(t, "a new directory serves by its own file's rules until it is confirmed", broken)

	resume()
	f.waitUntil("the denial", func() bool { return isDenied(t, client, "/secret/a") })
}

func TestAMissedApplyRestoresALiftedDenial(t *testing.T) {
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
	write(t, f.ConfigFile, applied+"watch_progress_interval: 3s\n")
	f.change("apply")
	f.start(name, "--config", own)
	f.waitReady()
	expectDenied(t, client, "/secret/a", true)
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
	time.Sleep(twoRoundsOfAsking)
	var broken error
	if !isDenied(t, client, "/secret/a") {
		broken = errors.New("the machine that came back serves a key that the cluster denies")
	}
	knownbug.Shows(t, "a machine that missed a denial does not learn it while another is down", broken)

	f.start(others[0])
	f.waitUntil("the denial", func() bool { return isDenied(t, client, "/secret/a") })
}
