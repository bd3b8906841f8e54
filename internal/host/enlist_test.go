package host

import (
	"fmt"
	"slices"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestMachinesThatJoinInTurnGetWholeStripes(t *testing.T) {
	text := []byte("shards: [{name: events, stripes: 12}]\nmachines:\n")
	for i := range 9 {
		text = fmt.Appendf(text, "  - {name: m%d, zone: z%d}\n", i, i%3)
	}
	text, err := topology.Plan(text)
	var joined []string
	for i := 0; i < 3 && err == nil; i++ {
		name := fmt.Sprint("new", i)
		text, err = withNewMachine(string(text), joined, topology.NewMachine{Name: name, Zone: fmt.Sprint("z", i)})
		joined = append(joined, name)
	}
	if err != nil {
		t.Fatal(err)
	}
	file, _ := topology.Parse(text)
	moved := map[int]int{}
	for _, stripe := range file.Shard("events").Stripes {
		moved[len(slices.DeleteFunc(stripe.Replicas, func(r *topology.Replica) bool { return !slices.Contains(joined, r.Machine.Name) }))]++
	}
	if moved[3] == 0 || moved[1]+moved[2] > 0 {
		t.Error("stripes by the number of their replicas that have moved:", moved)
	}
}
