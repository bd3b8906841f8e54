package replica

import (
	"bytes"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Only more entries complete such a state, and a full disk takes none until a snapshot has replaced its log.
func TestAStateThatLacksHistoryCanStillReplaceItsLog(t *testing.T) {
	put := shardapi.Command{Op: shardapi.OpPut, Body: etcdwire.AppendBytes(nil, 1, []byte("key"))}
	apply := func(store *state.Store) {
		if err := store.Apply(state.EncodeEntry(time.Second, put.Append(put.Append(nil))), nil); err != nil {
			t.Fatal(err)
		}
	}
	restore := func(snapshot *state.Snapshot) *state.Store {
		defer snapshot.Close()
		var file bytes.Buffer
		if _, err := snapshot.WriteTo(&file); err != nil {
			t.Fatal(err)
		}
		store, err := state.Restore(&file)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(store.Close)
		return store
	}
	whole := state.New()
	defer whole.Close()
	apply(whole)
	lean := restore(whole.LeanSnapshot())
	apply(lean)

	a := applier{core: &core{saver: &saver{orders: make(chan snapshotOrder, 1)}}, conf: &roster.Roster{}}
	a.use(lean)
	taken := make(chan takenSnapshot, 1)
	a.saver.orders <- snapshotOrder{(*state.Store).CompactedSnapshot, taken}
	if a.offerSnapshot(); len(taken) == 0 {
		t.Fatal("no snapshot was taken")
	}
	if got := restore((<-taken).Snapshot).Stats(); !got.Incomplete || got.Revision != lean.Stats().Revision || got.Keys != 1 {
		t.Errorf("it comes back as %+v", got)
	}
}
