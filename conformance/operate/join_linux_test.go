package operate

import (
	"path/filepath"
	"testing"
)

func TestMachinesJoinWithOneCommandEach(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit(small, "shards: [default, {name: events, stripes: 2}]\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	client := f.Dial(nil, f.waitReady().Endpoints...)
	put(t, client, "/registry/events/n/a", "saved")
	refused(t, f.Cluster, "has a zone", f.args("d", "--join", "--address", "127.0.0.2", "--zone", "east")...)
	f.start("d", "--join", "--address", "127.0.0.2")
	f.start("e", "--join", "--address", "127.0.0.3")
	hasReplicas := func() bool {
		file := f.fileOn("a")
		return len(file.Stores()) == 5 && !file.Unsettled()
	}
	f.waitUntil("both to get replicas", hasReplicas)
	f.waitReadyOn("d", 2)

	f.stop("d")
	f.start("d") // its file still lacks it
	f.waitReadyOn("d", 2)
	f.wipe("e")
	f.start("e", "--join", "--address", "127.0.0.3")
	f.waitReadyOn("e", 2)
	expect(t, client, "/registry/events/n/a", "saved")
}

func TestAReplacedMachineDoesNotJoinAgain(t *testing.T) {
	t.Parallel()
	f := foundStriped(t, 1)
	f.waitReady()
	join := func(name, address string) {
		f.start(name, "--join", "--address", address, "--runs", "routers")
		f.waitUntil(name+" to join", func() bool { return f.fileOn("a").Machine(name) != nil && f.catalog().Operation == nil })
	}
	join("d", "127.0.0.2")
	join("e", "127.0.0.3")
	f.stop("d")
	current := filepath.Join(t.TempDir(), "cluster.yaml")
	write(t, current, read(t, filepath.Join(f.Dir, "a", "cluster.yaml")))
	run(t, f.Cluster, "replace-machine", "d", "e", "--config", current)
	f.start("d", "--join", "--address", "127.0.0.2", "--runs", "routers")
	join("f", "127.0.0.4") // by when d has had its turn
	join("g", "127.0.0.5")
	if f.fileOn("a").Machine("d") != nil {
		t.Error("it is in the cluster again")
	}
}
