package operate

import (
	"encoding/json"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

const small = "shards: [leases]\n"

func expectStopped(t *testing.T, c *harness.Cluster) {
	t.Helper()
	for _, p := range harness.Processes(c.Status()) {
		if p.PID != 0 {
			t.Errorf("%s is still running", p.ID)
		}
	}
}

func TestStatusFollowsTheContract(t *testing.T) {
	c := harness.Start(t, harness.Options{})
	var status struct { // spelt out, so that a change to the program's own types shows
		Endpoints []string
		Shards    []struct {
			Name                string
			Prefixes, Endpoints []string
			Healthy             bool
			Replicas            []struct {
				ID, Role string
				PID      int
				DataDir  string `json:"data_dir"`
				Argv     []string
			}
		}
		Routers []struct {
			ID              string
			PID             int
			Endpoints, Argv []string
		}
	}
	check(t, json.Unmarshal([]byte(run(t, c, "status", "--dir", c.Dir, "--json")), &status))
	if len(status.Shards) != 5 || len(status.Routers) != 6 || status.Endpoints[0] != "127.0.0.1:"+strconv.Itoa(c.Port) {
		t.Fatalf("status is %+v", status)
	}
	for _, shard := range status.Shards {
		key := strings.Join(shard.Prefixes, "") + "key"
		put(t, c.Dial(nil, shard.Endpoints...), key, shard.Name)
		expect(t, c.Dial(nil, status.Endpoints...), key, shard.Name)
		for _, r := range shard.Replicas {
			if files, _ := os.ReadDir(r.DataDir); len(files) == 0 || r.PID == 0 || r.Role == "" || !filepath.IsAbs(r.Argv[0]) {
				t.Errorf("%s is %+v", r.ID, r)
			}
		}
	}
	for _, r := range status.Routers {
		for _, endpoint := range r.Endpoints {
			_, text, _ := net.SplitHostPort(endpoint)
			if port, _ := strconv.Atoi(text); port < c.Port || port > c.Port+199 || r.PID == 0 || len(r.Argv) == 0 {
				t.Errorf("%s is %+v", r.ID, r)
			}
		}
	}
	c.Stop()
	check(t, filepath.Walk(c.Dir, func(name string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", name, info.Mode())
		}
		return err
	}))
}

func TestHandRestartsAndStopping(t *testing.T) {
	c := harness.Start(t, harness.Options{Config: small, Args: []string{"--no-restart"}})
	before := c.Status()
	refused(t, c, "leases-1 is already running", harness.Find(before, "leases-1").Argv[1:]...)
	refused(t, c, "another `keyspace up`", c.UpArgs()...)

	c.Kill("leases-1", "main-a")
	time.Sleep(500 * time.Millisecond) // several times the delay of a restart
	if r := harness.Shard(c.Status(), "leases").Replicas[0]; r.PID != 0 || r.Role != "down" {
		t.Fatalf("a killed replica is %+v", r)
	}
	c.Restart("leases-1", "main-a")
	c.WaitReady()

	c.Pause("leases-1", "leases-2", "leases-a")
	paused := c.WaitFor("the paused shard to show", func(s adminapi.Status) bool { return !harness.Shard(s, "leases").Healthy })
	if r := harness.Shard(paused, "leases").Replicas[1]; r.Role != "down" || r.PID != harness.Find(before, r.ID).PID {
		t.Errorf("a paused replica is %+v", r)
	}
	c.Stop()
	expectStopped(t, c)
}

func TestUpAgainHasAllTheData(t *testing.T) {
	const key = "/registry/leases/a"
	c := harness.New(t, harness.Options{Config: small})
	up := c.Launch()
	c.WaitReady()
	put(t, c.Client(""), key, "1")

	c.Pause("default-2")
	orphan := harness.Find(c.Status(), "default-2").PID
	up.Signal(syscall.SIGKILL)
	c.Launch()
	c.WaitFor("the orphans to be replaced", func(s adminapi.Status) bool { return s.Ready() && harness.Find(s, "default-2").PID != orphan })
	expect(t, c.Client(""), key, "1")
	put(t, c.Client(""), key, "2")

	c.KillAll()
	c.ConfigFile = "" // the directory remembers its layout
	c.Up()
	expect(t, c.Client(""), key, "2")

	c.Kill("leases-1", "main-a") // and the supervisor brings them back
	c.WaitReady()
	c.Stop()
	expectStopped(t, c)
}

func TestAWipedShardIsNotFoundedAgain(t *testing.T) {
	c := harness.Start(t, harness.Options{Config: small})
	put(t, c.Client(""), "/registry/leases/a", "1")
	c.Stop()
	for _, r := range harness.Shard(c.Status(), "leases").Replicas {
		check(t, os.RemoveAll(r.DataDir))
	}
	c.Launch()
	c.Leader("default")
	time.Sleep(2 * time.Second) // time for several elections
	answers := func(s adminapi.Status) bool { return harness.Shard(s, "leases").Replicas[0].Role != "down" }
	shard := harness.Shard(c.WaitFor("the wiped shard to answer", answers), "leases")
	if r := shard.Replicas[0]; shard.Healthy || r.Role != "recovering" || r.Problem == "" {
		t.Errorf("the wiped shard is %+v", shard)
	}
}

func TestABadClusterFileStartsNothing(t *testing.T) {
	c := harness.New(t, harness.Options{Config: "shards:\n  - name: leases\n    replicas: 2\n"})
	refused(t, c, "cluster.yaml: line 3: 2 replicas", c.UpArgs()...)
	write(t, c.ConfigFile, small)
	c.Up()
	c.Stop()
	write(t, c.ConfigFile, "shards: [leases, pods]")
	refused(t, c, "would strand the keys under /registry/pods/", c.UpArgs()...)
	expectStopped(t, c)
}

func skipWithoutProc(t *testing.T) {
	if _, err := os.Stat("/proc/self/task"); err != nil {
		t.Skip("needs Linux's /proc")
	}
}

// niceness returns the range of that of a process's threads.
func niceness(t *testing.T, pid int) (least, most int) {
	least, most = 20, -20
	threads, _ := filepath.Glob("/proc/" + strconv.Itoa(pid) + "/task/*/stat")
	for _, thread := range threads {
		stat, err := os.ReadFile(thread)
		if err != nil {
			continue // it has ended
		}
		_, fields, _ := strings.Cut(string(stat), ") ")
		nice, err := strconv.Atoi(strings.Fields(fields)[16])
		check(t, err)
		least, most = min(least, nice), max(most, nice)
	}
	return least, most
}

func TestClassesRunAtTheirPriority(t *testing.T) {
	skipWithoutProc(t)
	c := harness.Start(t, harness.Options{Config: "shards: [leases, events]"})
	status := c.Status()
	for _, ids := range [][2]string{{"leases-1", "default-1"}, {"default-1", "events-1"}, {"leases-a", "events-a"}} {
		_, favoured := niceness(t, harness.Find(status, ids[0]).PID)
		if other, _ := niceness(t, harness.Find(status, ids[1]).PID); other <= favoured && favoured < 19 {
			t.Errorf("a thread of %s has niceness %d, and one of %s has %d", ids[1], other, ids[0], favoured)
		}
	}
}
