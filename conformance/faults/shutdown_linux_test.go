package faults

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
)

// returnsWithin is how long a site may take to store writes again, once most of its machines are back.
const returnsWithin = 15 * time.Second

// A site goes dark under load, and its last machine stays off. That one was keeping the others' seals.
func TestMachinesReturnWithoutTheLastToStop(t *testing.T) {
	y := newYardOf(t, "", yardShards, make([]string, 3))
	y.load("leases", "/registry/leases/", workload.Options{})
	y.load("events", "/registry/events/", workload.Options{})
	inTurn := func() {
		for _, m := range y.machines {
			y.shutDown(m)
		}
	}
	together := func() {
		for _, m := range y.machines {
			m.host.Signal(syscall.SIGTERM)
		}
		for _, m := range y.machines {
			y.must(m.host.Wait())
			y.syncDisk(m)
			y.cutPower(m)
		}
	}
	outage := func(goDark, remedy func()) {
		goDark()
		y.boot(y.machines[0])
		y.boot(y.machines[1])
		remedy()
		y.storesWithin(returnsWithin)
		y.boot(y.machines[2])
		y.ready()
	}
	outage(inTurn, y.doAsStatusSays)

	y.sh("echo 'disks_never_rolled_back: true' >>%s", y.ConfigFile)
	y.run(y.admin("apply")...)
	outage(inTurn, func() {})
	outage(together, func() {})
	outage(func() {
		for _, m := range y.machines {
			y.cutPower(m)
		}
	}, func() {})
	y.check()
}

// doAsStatusSays waits until every replica that runs lacks only a dead one. It then runs the command that status prints, which must be the alert's too.
func (y *yard) doAsStatusSays() {
	var table string
	waiting := harness.Await(200*time.Millisecond, func() bool {
		table, _ = y.Run(y.admin("status", "--all")[1:]...) // the output has any error
		replicas := regexp.MustCompile(`(?m)^\S+-\d+ +m[12] .*$`).FindAllString(table, -1)
		return len(replicas) > 0 && strings.Count(table, "which may hold writes") == len(replicas)
	})
	command := regexp.MustCompile(`(?m)^ +keyspace (vouch .*?)( --config .*)$`).FindStringSubmatch(table)
	if !waiting || command == nil {
		y.t.Fatal("status gives no command\n", table)
	}
	alerts, err := os.ReadFile(filepath.Join("..", "..", "deploy", "prometheus-alerts.yaml"))
	y.must(err)
	if !strings.Contains(string(alerts), "`keyspace "+command[1]+"`") {
		y.t.Errorf("no alert gives `keyspace %s`", command[1])
	}
	y.note(command[1])
	y.sh("%s %s%s", y.Executable, command[1], command[2])
	y.note("vouched")
}

// storesWithin requires that every load gets a new write acknowledged in time.
func (y *yard) storesWithin(limit time.Duration) {
	y.t.Helper()
	deadline, since := time.Now().Add(limit), map[string]time.Duration{}
	for prefix, load := range y.loads {
		since[prefix] = load.Now()
	}
	for prefix, load := range y.loads {
		for !load.WroteSince(since[prefix]) {
			if time.Now().After(deadline) {
				table, _ := y.Run(y.admin("status", "--all")[1:]...) // the output has any error
				y.t.Fatalf("no write to %s is stored within %v\n%s", prefix, limit, table)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	y.note("writes are stored")
}
