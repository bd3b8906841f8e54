package replica

import (
	"fmt"
	"testing"

	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

type tightDisk struct {
	disk.FS
	free int64
}

func (d tightDisk) Free(string) (int64, error) { return d.free, nil }

func TestStripesFetchNoMoreOfTheirGapsThanTheirDiskTakes(t *testing.T) {
	const reserved, takes = 188 << 20, 23 << 20
	log, err := wal.Open(wal.Options{FS: disk.OS(), Dir: t.TempDir(), Identity: wal.Identity{Cluster: "test", Shard: "default", Replica: 1}})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = log.Close() }()
	store := state.New()
	defer store.Close()
	overfill := func(stripes int64) error {
		reserve := diskReserve{floor: reserved, saved: reserved / 2, least: reserved / 4, mates: stripes}
		o := &opening{log: log, process: &process{files: tightDisk{free: reserve.least + takes}, diskReserve: reserve}}
		o.use(store)
		gauge := newDiskGauge(o)
		gauge.refresh()
		if each := gauge.mostBytes.Load() - log.Sizes().Total; each > takes/stripes {
			return fmt.Errorf("%d may fetch %d MiB each, and their disk takes %d", stripes, each>>20, takes>>20)
		}
		return nil
	}
	if err := overfill(1); err != nil {
		t.Error(err)
	}
	knownbug.Shows(t, "stripes that catch up on one tight disk can fill it", overfill(2))
}
