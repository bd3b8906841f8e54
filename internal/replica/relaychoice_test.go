package replica

import (
	"testing"

	"example.com/keyspace.git/internal/wire/link"
)

func TestAFollowerOnAMuchBusierMachineDoesNotRelay(t *testing.T) {
	r := &relayer{peers: map[uint64]*peer{2: {conn: new(link.Conn)}, 3: {conn: new(link.Conn)}, 4: {}}}
	for _, c := range []struct {
		loads [2]int64
		want  [2]bool
	}{{[2]int64{0, 0}, [2]bool{true, true}}, {[2]int64{70e6, 60e6}, [2]bool{true, true}}, {[2]int64{105e6, 70e6}, [2]bool{false, true}}} {
		r.peers[2].load.Store(c.loads[0])
		r.peers[3].load.Store(c.loads[1])
		if got := [2]bool{r.mayRelay(2), r.mayRelay(3)}; got != c.want || r.mayRelay(4) {
			t.Errorf("with loads of %v, who may relay is %v", c.loads, got)
		}
	}
}
