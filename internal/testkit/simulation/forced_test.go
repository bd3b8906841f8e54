package simulation

import (
	"maps"
	"path"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A leader syncs a put and loses power. Its peers get that put or not, go on, and then lose their disks.
// Nothing tells a recovery which it was, so it runs the put in both.
func TestAnAcknowledgedWriteAndASettledOneLeaveTheSameDisk(t *testing.T) {
	const key, value = "last", "the last value"
	play := func(seed uint64, arrives bool) (files map[string]string, ran bool) {
		w := newWorld(seed, nil)
		defer w.stop()
		w.network.tied = true
		w.start(3, 3)
		w.awaitRecovery()
		for _, c := range w.clients {
			c.open = false
		}
		w.runFor(time.Second)
		survivor, c := w.leader(), w.clients[0]
		peers := []*machine{w.machines[survivor.id%3], w.machines[(survivor.id+1)%3]}
		var deliveries []func()
		for _, peer := range peers {
			deliveries = append(deliveries, w.network.sever(route{survivor.id, peer.id}, true))
		}
		check, acknowledged := w.history.beginPut(key, value), false
		cancel := c.router.submit(shardapi.OpPut, parsed(proto.Marshal(&etcdserverpb.PutRequest{Key: []byte(key), Value: []byte(value)})), recoveryLimit, func(r shardapi.Reply) {
			check(r)
			acknowledged = r.Code == shardapi.OK
		})
		w.runFor(150 * time.Millisecond)
		survivor.cutPower()

		if arrives {
			for _, deliver := range deliveries {
				deliver()
			}
			w.require(recoveryLimit, "the put is not acknowledged", func() bool { return acknowledged })
		} else {
			cancel()
			w.require(recoveryLimit, "no read settles the put", func() bool {
				c.read(key)
				w.runFor(100 * time.Millisecond)
				return w.history.refused[value] || w.history.revisionOf[value] != 0 // if the leader was just handing over
			})
		}

		files = map[string]string{}
		for _, name := range parsed(survivor.disk.List(dataDir)) {
			files[name] = string(survivor.disk.Contents(path.Join(dataDir, name)))
		}
		for _, peer := range peers {
			peer.cutPower()
			peer.wipeDisk()
			peer.amnesiac = true
		}
		clear(w.network.cuts)
		for _, m := range w.machines {
			m.startAfter(0)
		}
		if w.runFor(time.Second); !w.forceRecovery() {
			t.Fatalf("seed %d: no log can be forced", seed)
		}
		w.require(recoveryLimit, "the shard is not recovered", func() bool { return w.history.lastIndex > 0 })
		return files, w.history.revisionOf[value] != 0
	}
	kept := 0
	for seed := range uint64(10) {
		acknowledged, ran := play(seed, true)
		if settled, ranToo := play(seed, false); !maps.Equal(acknowledged, settled) || ran != ranToo {
			t.Errorf("seed %d: the disks or their recoveries differ", seed)
		}
		if ran { // unless the leader was still waiting for its previous entry
			kept++
		}
	}
	if kept == 0 {
		t.Error("no recovery kept the acknowledged put")
	}
}
