package overload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

func TestAFullShardTakesNoNewKeyAsItsLeaderChanges(t *testing.T) {
	t.Parallel()
	const budget, valueBytes = 1 << 20, 64 << 10
	c := harness.Start(t, harness.Options{Config: "shards: [{name: default, budget: 1MiB}]"})
	client, value := c.Client(""), make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.Patience)
	defer cancel()
	create := func(name string, i int) error {
		key := fmt.Sprint("/registry/things/shop/", name, i)
		_, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", 0)).Then(clientv3.OpPut(key, string(value))).Commit()
		return err
	}
	fill := func(name string) (excess error) {
		for i := 0; !errors.Is(create(name, i), rpctypes.ErrNoSpace); i++ {
			if ctx.Err() != nil {
				t.Fatal("the shard refuses no key")
			}
		}
		for _, r := range harness.Shard(c.Status(), "default").Replicas {
			if r.Keys > budget/valueBytes {
				excess = fmt.Errorf("it has %d keys, and room for %d", r.Keys, budget/valueBytes)
			}
		}
		return excess
	}
	if err := fill("before"); err != nil {
		t.Fatal(err)
	}

	leader := c.Leader("default")
	c.Pause(leader)
	var burst sync.WaitGroup
	for i := range 16 {
		burst.Go(func() { _ = create("during", i) })
	}
	burst.Wait()
	c.Resume(leader)
	if err := fill("after"); err != nil {
		t.Error(err)
	}
}
