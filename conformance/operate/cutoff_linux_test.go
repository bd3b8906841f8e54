package operate

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestARemovedMachineThatReachesNoOtherServesNoDeniedKey(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	router, client, others := f.firstRouter()
	f.add("d")
	put(t, client, "/secret/a", "secret")
	f.change("check") // so that every replica has it
	removed := router.Machine.Name
	running := f.statusOn(removed)
	f.signalMachine(running, removed, syscall.SIGSTOP)
	defer f.signalMachine(running, removed, syscall.SIGCONT)
	f.change("replace-machine", removed, "d", "--force")
	write(t, f.ConfigFile, read(t, f.ConfigFile)+hiding)
	f.change("apply")
	f.stopEach(slices.Concat(others, []string{"d"}))
	f.signalMachine(running, removed, syscall.SIGCONT)

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var served error
	if got, err := client.Get(ctx, "/secret/a", clientv3.WithSerializable()); err == nil && got.Count > 0 {
		served = errors.New("it serves a denied key")
	}
	knownbug.MayShow(t, "a removed machine that is cut off serves by its old rules", served) // unless the news waited in one of its sockets
}
