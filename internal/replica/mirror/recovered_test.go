package mirror

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// One replica of the new stripe stops. Its peers go on until the shard has switched, and are then lost.
func TestANewStripeOpensFromASurvivorThatStoppedMidCopy(t *testing.T) {
	openFrom := func(stops func(shardapi.MirrorPlace) bool) error {
		c := newChange(t)
		c.do(shardapi.OpPut, etcdwire.AppendBytes(nil, 1, []byte("key")))
		c.do(shardapi.OpNewEpoch, codec.AppendUint(nil, 1)) // drops the history, so the stripe must first copy keys
		c.do(shardapi.OpPut, etcdwire.AppendBytes(nil, 1, []byte("later")))
		c.grant(7, 60)
		c.do(shardapi.OpPlanEdition, edition.Append(nil))
		opens := func() bool {
			for range 20 {
				if !c.round(stepBytes) {
					return true
				}
			}
			return false
		}
		for at := (shardapi.MirrorPlace{}); !stops(at); at, _ = c.stripe.Progress().Mirror() {
			if !c.round(stepBytes) {
				t.Fatal("it has opened before it stopped")
			}
		}
		survivor := c.stripe
		if c.stripe = state.NewMirror(edition, 0); !opens() {
			t.Fatal("its peers do not open")
		}
		c.stripe.Close()
		if c.stripe = survivor; !opens() {
			return errors.New("it does not open")
		}
		c.learn()
		if c.stripe.Stats().Keys != 2 || c.stripe.WouldAddLease(7) {
			return errors.New("it lacks a key, or the lease")
		}
		return nil
	}
	for name, stops := range map[string]func(shardapi.MirrorPlace) bool{
		"before it began":      func(shardapi.MirrorPlace) bool { return true },
		"before its leases":    func(at shardapi.MirrorPlace) bool { return len(at.Cursor) > 0 },
		"before its keys":      func(at shardapi.MirrorPlace) bool { return at.Leased },
		"with all but the end": func(at shardapi.MirrorPlace) bool { return at.Exact },
	} {
		if err := openFrom(stops); err != nil {
			t.Errorf("it stopped %s: %v", name, err)
		}
	}
}

func TestANewStripeKnowsTheCreatesThatARecoveryWasUnsureOf(t *testing.T) {
	c := newChange(t)
	stamp := version.Newest.Stamp(state.EncodeEntry(0, nil))
	c.check(c.order.Apply(stamp, nil))
	c.index++
	c.check(c.stripe.Hold(c.index, 1, c.stripe.Progress().Wrap(stamp, 0, 0, shardapi.Permit{}), unanswered))
	c.do(shardapi.OpPlanEdition, edition.Append(nil))
	for at := (shardapi.MirrorPlace{}); !at.Leased; at, _ = c.stripe.Progress().Mirror() {
		c.round(stepBytes)
	}
	c.do(shardapi.OpPut, etcdwire.AppendBytes(nil, 1, []byte("key")))
	c.do(shardapi.OpNewEpoch, codec.AppendInt(codec.AppendBool(codec.AppendUint(nil, 1), true), 1))
	c.do(shardapi.OpPut, etcdwire.AppendBytes(nil, 1, []byte("later")))
	for rounds := 0; c.round(stepBytes); rounds++ {
		if rounds == 20 {
			t.Fatal("it does not open")
		}
	}
	c.learn()
	compare := &pb.Compare{Key: []byte("key"), Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: 2}}
	txn, err := proto.Marshal(&pb.TxnRequest{Compare: []*pb.Compare{compare}})
	c.check(err)
	if code := c.stripe.Read(shardapi.OpReadTxn, txn, nil).Code; code != shardapi.Compacted {
		t.Errorf("a compare with the key's create_revision gets code %d", code)
	}
}
