package replica

import (
	"testing"
	"time"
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
		if d.judge(time.Second, 3); d.shard() != c.want {
			t.Errorf("%s: %+v", name, d.shard())
		}
		if d.judge(time.Minute, 3) || d.shard() != ampleDisk {
			t.Errorf("%s: old news still counts", name)
		}
	}
}
