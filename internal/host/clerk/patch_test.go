package clerk

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/catalog"
)

func TestAPatchIsAsSmallAsItsChange(t *testing.T) {
	var lines []string
	for dice := rand.New(rand.NewPCG(1, 0)); len(lines) < 5000; {
		lines = append(lines, fmt.Sprintf("  events.%d-1: node%d:%d\n", len(lines), dice.IntN(1000), 2379+dice.IntN(20)))
	}
	before := newCopy(&catalog.State{File: strings.Join(lines, "")}, nil)
	lines[2500] = "  moved: elsewhere\n"
	after := newCopy(&catalog.State{File: strings.Join(lines, "")}, nil)
	var files patcher
	files.keep(before)

	small := files.between(before.FileHash, after)
	if got, ok := small.apply(before.File); !ok || got != after.File || len(small.Data) > len(after.File)/100 {
		t.Errorf("a patch of %d bytes gives %d of %d: %v", len(small.Data), len(got), len(after.File), ok)
	}
	if _, ok := small.apply(before.File[1:]); ok {
		t.Error("it was applied to another file")
	}
	if got, ok := files.between(1, after).apply(""); !ok || got != after.File {
		t.Error("a machine with an unknown file does not get this one")
	}
	t.Log(len(after.File), "bytes take", len(small.Data))
}
