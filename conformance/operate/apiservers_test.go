package operate

import (
	"context"
	"errors"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/testkit/knownbug"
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
	client, careless := f.Dial(nil, endpoints("a")...), f.Dial(nil, f.file().Endpoints(nil)...)
	used := map[uint64]bool{}
	f.waitUntil("a client to use every router", func() bool {
		reply, err := careless.Put(patient(t), "key", "before")
		check(t, err)
		used[reply.Header.MemberId] = true
		return len(used) == len(careless.Endpoints())
	})
	putOften := func(client *clientv3.Client, patience time.Duration) (err error) {
		for i := 0; i < 10 && err == nil; i++ {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			_, err = client.Put(ctx, "key", "after")
			cancel()
		}
		return err
	}
	onB := f.statusOn("b")
	f.signalMachine(onB, "b", syscall.SIGSTOP)
	if err := putOften(client, 8*time.Second); err != nil {
		t.Error(err)
	}
	stalled := putOften(careless, 3*time.Second)
	if stalled != nil && !ranOutOfTime(stalled) {
		t.Errorf("the put did not only stall: %v", stalled)
	}
	knownbug.Shows(t, "calls stall at a router whose machine has vanished", stalled)
	f.signalMachine(onB, "b", syscall.SIGCONT)
	f.waitReady()

	f.edit("\nmachines:\n", "\nmachines:\n  - {name: d, apiserver: true, address: 127.0.0.1}\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	f.start("d")
	f.change("replace-machine", "b", "d")
	expect(t, f.Dial(nil, endpoints("d")...), "key", "after")
	expect(t, client, "key", "after")
}

func ranOutOfTime(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, rpctypes.ErrTimeout) || status.Code(err) == codes.DeadlineExceeded
}
