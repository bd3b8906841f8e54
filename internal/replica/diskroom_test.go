package replica

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestTheFullestDiskDecidesUnlessItIsAHopelessMinority(t *testing.T) {
	const mib = 1 << 20
	roomy, freeing, full := diskRoom{open: 900 * mib}, diskRoom{open: -10 * mib, freeable: 500 * mib}, diskRoom{open: -20 * mib}
	for name, c := range map[string]struct {
		heard []diskRoom
		want  diskRoom
	}{
		"none short":        {nil, ampleDisk},
		"one freeing space": {[]diskRoom{roomy, freeing}, freeing},
		"one full":          {[]diskRoom{full}, ampleDisk},
		"one full of three": {[]diskRoom{roomy, full, roomy}, roomy},
		"two full":          {[]diskRoom{full, full}, full},
	} {
		var d disks
		for i, room := range c.heard {
			d.note(uint64(i), room, 0)
		}
		if d.judge(time.Second, 3, nil, 0); d.shard() != c.want {
			t.Errorf("%s: %+v", name, d.shard())
		}
		if d.judge(time.Minute, 3, nil, 0) || d.shard() != ampleDisk {
			t.Errorf("%s: old news still counts", name)
		}
	}
}

func TestAFullDiskThatTheQuorumNeedsGetsOnlyALoan(t *testing.T) {
	const mib = 1 << 20
	for absent, want := range map[uint64]diskRoom{1: ampleDisk, 2: {open: 30 * mib}} {
		var d disks
		d.note(1, diskRoom{open: -20 * mib}, 0)
		if d.judge(0, 3, []uint64{absent}, 50*mib); d.forWriters(diskReserve{}) != want.forWriters(diskReserve{}) {
			t.Errorf("without replica %d writers have %+v", absent, d.forWriters(diskReserve{}))
		}
	}
}

func TestASmallSnapshotIsAwaitedThoughItNeedsTheReserve(t *testing.T) {
	r := diskReserve{saved: 100, least: 50}
	if !r.allowsSnapshot(20, 99) || r.allowsSnapshot(30, 99) || r.allowsSnapshot(1, 49) {
		t.Error("a snapshot may take a quarter of what is free, while the log takes writes")
	}
}

func TestFilesAreNotDeletedForRoomThatAnotherWriterWouldTake(t *testing.T) {
	const mib = 1 << 20
	cluster := topology.Default(2379)
	for name, c := range map[string]struct {
		shard             string
		size, files, free int64
		want              bool
	}{
		"it has stopped at its reserve":         {"pods", 10_000 * mib, 1000 * mib, 127 * mib, true},
		"another program has filled the disk":   {"pods", 10_000 * mib, 1000 * mib, 0, false},
		"a critical replica keeps no reserve":   {"leases", 10_000 * mib, 1000 * mib, 4096, false},
		"the lease log has taken the last MiBs": {"pods", 150 * mib, 128 * mib, 0, true},
	} {
		reserve, _ := reserveDisk(nil, c.size, "", cluster.Shard(c.shard).Replicas[0], cluster)
		if got := reserve.wouldKeep(c.files, c.free); got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}
