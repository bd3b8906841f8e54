package overload

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

const layout = "shards: [leases, {name: events, budget: 8MiB}, default]\nlanes: [{name: main, unified: true, shards: [events], routers: 1}]\n"

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func run(t *testing.T, c *harness.Cluster, args ...string) string {
	t.Helper()
	out, err := c.Run(append(args, "--dir", c.Dir)...)
	if err != nil {
		t.Fatalf("keyspace %v: %v\n%s", args, err, out)
	}
	return out
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for began := time.Now(); !ok(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > harness.Patience {
			t.Fatal("gave up waiting until", what)
		}
	}
}

func put(t *testing.T, kv clientv3.KV, key string, bytes int) error {
	_, err := kv.Put(t.Context(), key, noise(bytes))
	return err
}

func expectPut(t *testing.T, kv clientv3.KV, key string, want error) {
	t.Helper()
	if err := put(t, kv, key, 1); !errors.Is(err, want) {
		t.Fatalf("put %s: got %v, want %v", key, err, want)
	}
}

func TestCapBlocksOneNamespaceAndSurvivesARestart(t *testing.T) {
	c := harness.Start(t, harness.Options{Config: layout})
	kv := c.Client("")
	run(t, c, "cap", "shop", "--rate=0", "--for=1h")
	expectPut(t, kv, "/registry/events/shop/e", rpctypes.ErrTooManyRequests)
	expectPut(t, kv, "/registry/events/bank/e", nil)
	expectPut(t, kv, "/registry/secrets/shop/s", nil)
	eventually(t, "top names the namespace", func() bool {
		expectPut(t, kv, "/registry/events/shop/e", rpctypes.ErrTooManyRequests)
		top := run(t, c, "top")
		return strings.Contains(top, "/registry/events/shop/") && strings.Contains(top, "CAPPED NAMESPACE")
	})

	c.Stop()
	c.Up()
	kv = c.Client("")
	expectPut(t, kv, "/registry/events/shop/e", rpctypes.ErrTooManyRequests)
	run(t, c, "cap", "shop", "--shard=events", "--lift")
	expectPut(t, kv, "/registry/events/shop/e", nil)

	for _, bad := range [][]string{{"shop"}, {"a/b", "--rate=0"}, {"shop", "--rate=0", "--shard=nonesuch"}, {"shop", "--rate=-1"}} {
		if out, err := c.Run(append([]string{"cap", "--dir", c.Dir}, bad...)...); err == nil {
			t.Errorf("cap %v was accepted: %s", bad, out)
		}
	}
}

func TestLiftSaysOnlyWhatIsTrue(t *testing.T) {
	c := harness.Start(t, harness.Options{Config: layout})
	kv := c.Client("")
	run(t, c, "cap", "shop\r", "--shard=events", "--rate=0") // as read from a file with CRLF
	expectPut(t, kv, "/registry/events/shop/e", rpctypes.ErrTooManyRequests)
	if out := run(t, c, "cap", "shpo", "--lift"); !strings.Contains(out, "no such cap") {
		t.Errorf("lifting a mistyped namespace printed: %s", out)
	}
	run(t, c, "cap", "shop", "--lift")
	expectPut(t, kv, "/registry/events/shop/e", nil)

	run(t, c, "cap", "shop", "--all-shards", "--rate=0")
	if out, err := c.Run("cap", "shop", "--shard=events", "--lift", "--dir", c.Dir); err == nil || !strings.Contains(out, "still capped") {
		t.Errorf("lifting one shard of a cap on all printed: %s", out)
	}
}

func TestFullShardRefusesItsLargestTenantUntilPurged(t *testing.T) {
	c := harness.Start(t, harness.Options{Config: layout})
	kv := c.Client("events")
	expectPut(t, kv, "/registry/events/shop-2/e", nil)
	var writers errgroup.Group
	for writer := range 50 {
		writers.Go(func() error {
			for i := range 100 {
				if err := put(t, kv, fmt.Sprintf("/registry/events/shop/%d-%d", writer, i), 4000); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := writers.Wait(); !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Fatalf("20 MB into a budget of 8 MiB: %v", err)
	}
	expectPut(t, kv, "/registry/events/shop/e", rpctypes.ErrNoSpace)
	expectPut(t, kv, "/registry/events/bank/e", nil)
	expectPut(t, kv, "compact_rev_key", nil)

	run(t, c, "purge-events", "shop")
	left, err := kv.Get(t.Context(), "/registry/events/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	check(t, err)
	if left.Count != 2 {
		t.Errorf("%d events are left, want those of bank and shop-2", left.Count)
	}
	expectPut(t, kv, "/registry/events/shop/e", nil)
}

func TestRulesReloadWithoutARestart(t *testing.T) {
	c := harness.Start(t, harness.Options{Config: layout})
	kv := c.Client("")
	const key = "/registry/secrets/shop/s"
	expectPut(t, kv, key, nil)
	check(t, os.WriteFile(c.ConfigFile, []byte(layout+"admission: {rules: [{prefix: /registry/secrets/, deny: true}]}\n"), 0o600))
	eventually(t, "the rule denies", func() bool { return errors.Is(put(t, kv, key, 1), rpctypes.ErrPermissionDenied) })
	if _, err := kv.Get(t.Context(), "/registry/", clientv3.WithPrefix()); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("a list around the denied keys: %v", err)
	}
	check(t, os.WriteFile(c.ConfigFile, []byte(layout), 0o600))
	eventually(t, "the rule is gone", func() bool { return put(t, kv, key, 1) == nil })
}

func TestClosedLoopClientsAreNotRefused(t *testing.T) {
	c := harness.Start(t, harness.Options{Config: "shards: [default]"})
	kv := c.Client("")
	for _, load := range []struct{ goroutines, puts, bytes int }{{3000, 10, 200}, {32, 2, 1 << 20}} {
		var writers errgroup.Group
		for writer := range load.goroutines {
			writers.Go(func() (err error) {
				for range load.puts {
					err = errors.Join(err, put(t, kv, fmt.Sprint("/load/", writer%8), load.bytes))
				}
				return err
			})
		}
		check(t, writers.Wait())
	}
}
