package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

const (
	guardedShards   = "{name: events, stripes: 2, replicas: 1}, {name: default, replicas: 1}"
	aliceMayOnlyAdd = "tls: {dir: certs}\nadmission: {rules: [{identity: alice, verbs: [delete], deny: true}]}\n"
)

func TestAClientThatMayNotDeleteMovesNoKeyToALease(t *testing.T) {
	t.Parallel()
	g := foundGateOf(t, guardedShards, aliceMayOnlyAdd)
	expectGuardedPuts(t, g)

	alice := g.client(credentials(t, g.certs, "client-alice"))
	shorter, err := alice.Grant(patient(t), 300)
	check(t, err)
	if _, err := alice.Put(patient(t), "/many/0", "", clientv3.WithLease(shorter.ID)); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("moving a key to a shorter lease gave %v", err)
	}
}

func TestAClientThatMayNotDeleteCreatesLeasedKeysAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	g := gateFromBeforeGuards(t)
	expectGuardedPuts(t, g)

	alice := g.client(credentials(t, g.certs, "client-alice"))
	lease, err := alice.Grant(patient(t), 600)
	check(t, err)
	put(t, alice, "/large", strings.Repeat("x", 1<<20))
	lists := slices.Repeat([]clientv3.Op{clientv3.OpGet("/large", clientv3.WithPrefix())}, 60)
	for range 8 { // whose replies could fill the router's room twice
		g.waitUntil("a Txn that may have a large reply", func() bool {
			_, err := alice.Txn(patient(t)).Then(clientv3.OpPut("/own", "", clientv3.WithLease(lease.ID))).Else(lists...).Commit()
			return err == nil
		})
	}
}

func TestAClientThatMayNotDeleteMovesNoNewKeyAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	g := gateFromBeforeGuards(t)
	alice, owner := g.client(credentials(t, g.certs, "client-alice")), g.client(credentials(t, g.certs, "admin-operator"))
	lease, err := alice.Grant(patient(t), 600)
	check(t, err)
	ctx, stop := context.WithTimeout(t.Context(), harness.Patience)
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	writing.Go(func() {
		for ctx.Err() == nil {
			_, _ = owner.Delete(ctx, "/ledger/key")
			_, _ = owner.Put(ctx, "/ledger/key", "paid")
		}
	})
	for try := range 500 {
		switch r, err := alice.Put(patient(t), "/ledger/key", "", clientv3.WithLease(lease.ID), clientv3.WithPrevKV()); {
		case errors.Is(err, rpctypes.ErrPermissionDenied):
		case err != nil:
			t.Fatal(err)
		case r.PrevKv != nil && r.PrevKv.Lease == 0:
			t.Fatalf("try %d put the key on the lease", try)
		}
	}
}

// gateFromBeforeGuards runs this build on the data of a release whose shards could not guard a put, and does not finalize.
func gateFromBeforeGuards(t *testing.T) gate {
	cluster := harness.New(t, harness.Options{Config: small})
	this := cluster.Executable
	cluster.Executable = harness.Release(t, harness.Version9Release)
	g := foundGateIn(t, cluster, guardedShards, aliceMayOnlyAdd)
	g.stop("a")
	cluster.Executable = this
	g.open()
	return g
}

func expectGuardedPuts(t *testing.T, g gate) {
	alice, owner := g.client(credentials(t, g.certs, "client-alice")), g.client(credentials(t, g.certs, "admin-operator"))
	chosen, err := clientv3.RetryLeaseClient(alice).LeaseGrant(patient(t), &pb.LeaseGrantRequest{ID: 7, TTL: 600}) // which other shards get by a loan
	check(t, err)
	drawn, err := alice.Grant(patient(t), 600)
	check(t, err)
	var most []clientv3.Op
	for i := range 128 {
		most = append(most, clientv3.OpPut(fmt.Sprint("/many/", i), "", clientv3.WithLease(drawn.ID)))
	}
	if _, err := alice.Txn(patient(t)).Then(most...).Commit(); err != nil {
		t.Errorf("a full Txn of new keys gave %v", err)
	}
	for _, id := range []clientv3.LeaseID{clientv3.LeaseID(chosen.ID), drawn.ID} {
		for _, prefix := range []string{"/ledger/", "/registry/events/shop/"} {
			expectNoMove(t, alice, owner, prefix, id)
			expectOwnKeyPut(t, alice, owner, prefix, id)
		}
	}
}

func expectNoMove(t *testing.T, alice, owner *clientv3.Client, prefix string, id clientv3.LeaseID) {
	kept, own, leased := fmt.Sprint(prefix, "kept", id), fmt.Sprint(prefix, "own", id), clientv3.WithLease(id)
	put(t, owner, kept, "paid")
	move := clientv3.OpPut(kept, "", leased, clientv3.WithIgnoreValue())
	moves := []clientv3.Op{move, clientv3.OpTxn(nil, []clientv3.Op{move}, nil)}
	if prefix == "/ledger/" { // a Txn stays within one stripe
		moves = append(moves, clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut(own, "", leased), move, clientv3.OpPut(own+"2", "", leased)}, nil),
			clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet(kept), clientv3.OpPut(own, ""), clientv3.OpTxn(nil, []clientv3.Op{move}, nil)}, nil))
	}
	for _, op := range moves {
		if _, err := alice.Do(patient(t), op); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Errorf("moving %s to a lease gave %v", kept, err)
		}
	}
	if taken, err := alice.Txn(patient(t)).If(clientv3.Compare(clientv3.ModRevision(kept), "=", 0)).Then(move).Commit(); err != nil || taken.Succeeded {
		t.Errorf("creating %s, which exists, gave %v, %v", kept, taken, err)
	}
	if kv := list(t, owner, kept).Kvs[0]; kv.Lease != 0 || kv.Version != 1 {
		t.Errorf("the key is now %v", kv)
	}
}

func expectOwnKeyPut(t *testing.T, alice, owner *clientv3.Client, prefix string, id clientv3.LeaseID) {
	own, leased := fmt.Sprint(prefix, "own", id), clientv3.WithLease(id)
	for _, isNew := range []bool{true, false} {
		created, err := alice.Txn(patient(t)).If(clientv3.Compare(clientv3.ModRevision(own), "=", 0)).
			Then(clientv3.OpPut(own, "first", leased)).Else(clientv3.OpGet(own)).Commit()
		if check(t, err); created.Succeeded != isNew || !isNew && created.Responses[0].GetResponseRange().Count != 1 {
			t.Errorf("creating %s gave %v", own, created)
		}
	}
	again, err := alice.Put(patient(t), own, "second", leased, clientv3.WithPrevKV())
	check(t, err)
	if kv := list(t, owner, own).Kvs[0]; string(again.PrevKv.Value) != "first" || kv.ModRevision != again.Header.Revision || kv.Lease != int64(id) {
		t.Errorf("a put on the key's own lease gave %v, and left %v", again, kv)
	}
	next, err := alice.Grant(patient(t), 600)
	check(t, err)
	if _, err := alice.Put(patient(t), own, "third", clientv3.WithLease(next.ID)); err != nil {
		t.Errorf("an update with a fresh lease, like kube-apiserver's, gave %v", err)
	}
}
