package operate

import (
	"context"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A paused machine closes no connection, like one that has lost power.
func TestAnApiserverWithItsOwnRoutersOutlivesAnyOtherMachine(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.replace(`name: ([ab]),`, "name: $1, apiserver: true,")
	f.foundOneShard()
	refused(t, f.Cluster, "--machine", "kube-flags", "--config", f.ConfigFile)
	endpoints := func(machine string) []string {
		return strings.Split(regexp.MustCompile(`--etcd-servers=(\S+)`).FindStringSubmatch(f.change("kube-flags", "--machine", machine))[1], ",")
	}
	client := f.Dial(nil, endpoints("a")...)
	put(t, client, "key", "before")
	onB := f.statusOn("b")
	f.signalMachine(onB, "b", syscall.SIGSTOP)
	for range 10 {
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		_, err := client.Put(ctx, "key", "after")
		if cancel(); err != nil {
			t.Error(err)
			break
		}
	}
	f.signalMachine(onB, "b", syscall.SIGCONT)
	f.waitReady()

	f.edit("\nmachines:\n", "\nmachines:\n  - {name: d, apiserver: true, address: 127.0.0.1}\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	f.start("d")
	f.change("replace-machine", "b", "d")
	expect(t, f.Dial(nil, endpoints("d")...), "key", "after")
	expect(t, client, "key", "after")
}
