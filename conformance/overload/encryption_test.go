package overload

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

// The machine's declared memory leaves the pods 13 MiB past their budget.
func TestAShardTakesTheEncryptionOfItsValuesWithinABound(t *testing.T) {
	const budget, bound, podBytes, fitting, all = 8 << 20, 22 << 20, 7000, 2500, 4000
	c := harness.Start(t, harness.Options{Config: "machines: [{name: local, address: 127.0.0.1, memory: 256MiB}]\n" +
		"shards: [{name: pods, budget: 8MiB, replicas: 1}, {name: default, replicas: 1}]"})
	kv, alike := c.Client("pods"), strings.Repeat(`"image":"web",`, podBytes/14)
	write := func(from, to int, value func() string) error {
		var writers errgroup.Group
		writers.SetLimit(32)
		for i := from; i < to; i++ {
			writers.Go(func() error {
				_, err := kv.Put(t.Context(), fmt.Sprint("/registry/pods/shop/", i), value())
				return err
			})
		}
		return writers.Wait()
	}
	plain, encrypted := func() string { return alike + noise(16) }, func() string { return noise(podBytes + 300) }
	used := func(s adminapi.Status) int64 { return harness.Shard(s, "pods").Replicas[0].UsedBytes }
	c.WaitFor("pods to be packed", func(s adminapi.Status) bool {
		check(t, write(0, 500, plain))
		return used(s) > 0 && used(s) < 500*podBytes/4
	})
	check(t, write(0, all, plain))
	if used(c.Status()) > budget/2 {
		t.Fatalf("the packed pods take %d bytes", used(c.Status()))
	}
	if out, _ := c.Run("status", "--dir", c.Dir); !strings.Contains(out, "pods would take 27 MiB") {
		t.Errorf("status does not warn of the unpacked size:\n%s", out)
	}

	check(t, write(0, fitting, encrypted))
	if err := write(fitting, all, encrypted); !errors.Is(err, rpctypes.ErrNoSpace) || used(c.Status()) > bound {
		t.Errorf("the shard holds %d bytes: %v", used(c.Status()), err)
	}
	check(t, write(0, fitting, encrypted))
}
