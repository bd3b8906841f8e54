package change

import (
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

// A healedCluster is one that runs, and the operator's file from its founding.
type healedCluster struct {
	Healed
	t    *testing.T
	text string
}

func newHealedCluster(t *testing.T, stripes int) *healedCluster {
	return newHealedClusterOn(t, "m1, m2, m3, m4, m5", stripes)
}

func newHealedClusterOn(t *testing.T, machines string, stripes int) *healedCluster {
	c := &healedCluster{t: t, Healed: Healed{record: catalog.Healing{Left: map[string][]string{}}}}
	text, err := topology.Plan(fmt.Appendf(nil, "machines: [%s]\nshards: [{name: default, stripes: %d, replicas: 3}]\n", machines, stripes))
	c.must(err)
	c.running, err = topology.Parse(text)
	c.must(err)
	c.text = string(text)
	return c
}

func (c *healedCluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *healedCluster) heal(id string, pins topology.Pins, unfit ...string) {
	c.record.Left[id] = append(c.record.Left[id], c.running.WantedOn(id))
	var err error
	c.running, err = c.running.Relocated(id, pins, unfit, nil)
	c.must(err)
}

func (c *healedCluster) lose(machine string) {
	for _, p := range c.running.ProcessesAt(machine) {
		c.heal(p.ID, nil, machine)
	}
}

// apply makes an edited file the cluster's, and returns the text that the command goes by.
func (c *healedCluster) apply(edited string) []byte {
	text, err := c.TakeIn([]byte(edited), io.Discard)
	c.must(err)
	target, err := topology.Parse(text)
	c.must(err)
	c.running, err = topology.Change{From: c.running, To: target, Dead: c.dead()}.Target()
	c.must(err)
	return text
}

func (c *healedCluster) expectStamped(text []byte) {
	text, err := topology.Plan(text, layoutNotes(c.running)...)
	c.must(err)
	saved, err := topology.Parse(text)
	if c.must(err); !saved.SameLayout(c.running) {
		c.t.Errorf("the cluster does not run the saved file:\n%s", text)
	}
}

func TestAnEditOfCountsClashesWithNothingThatRuns(t *testing.T) {
	for _, from := range []int{1, 2, 3} {
		for _, to := range []string{"stripes: 2, replicas: 5", "stripes: 3, replicas: 3", "stripes: 5, replicas: 3", "stripes: 1, replicas: 5"} {
			for _, lost := range []string{"none", "m1", "m2", "m3", "m4", "m5"} {
				t.Run(fmt.Sprintf("%d to %s, after losing %s", from, to, lost), func(t *testing.T) {
					c := newHealedCluster(t, from)
					c.lose(lost)
					c.expectStamped(c.apply(regexp.MustCompile(`stripes: \d, replicas: 3`).ReplaceAllString(c.text, to)))
				})
			}
		}
	}
}

func TestAnEditPlacesNothingOnAMachineThatHealingHasGivenUp(t *testing.T) {
	for _, machines := range []string{"m1, m2, m3, m4, m5, m6", "m1, m2, m3, m4, m5, m6, m7, m8, m9"} {
		for _, to := range []string{"stripes: 2, replicas: 5", "stripes: 3, replicas: 3", "stripes: 7, replicas: 3", "stripes: 1, replicas: 5"} {
			for lost := range strings.SplitSeq(machines, ", ") {
				c := newHealedClusterOn(t, machines, 2)
				c.lose(lost)
				c.silent, c.record.Dead = []string{lost}, []string{lost}
				c.expectStamped(c.apply(strings.Replace(c.text, "stripes: 2, replicas: 3", to, 1)))
				if left := c.running.ProcessesAt(lost); len(left) > 0 {
					t.Errorf("with %s on %s, %s goes to the dead %s", to, machines, left[0].ID, lost)
				}
			}
		}
	}
}

func TestAFileIsSavedThoughHealingRanDuringItsChange(t *testing.T) {
	for _, lost := range []string{"m1", "m2", "m3", "m4", "m5"} {
		c := newHealedCluster(t, 1)
		text := c.apply(strings.Replace(c.text, "stripes: 1", "stripes: 3", 1))
		c.lose(lost)
		c.expectStamped(text)
	}
}

func TestAnEditThatNamesAFormerStandInIsNotDropped(t *testing.T) {
	c := newHealedCluster(t, 1)
	home := c.running.PinsOf("default-1")
	c.heal("default-1", nil, "m1")
	standIn := c.running.PinsOf("default-1")
	c.heal("default-1", home)
	edited := func(place string) string {
		return strings.Replace(c.text, "default-1: "+home["default-1"], "default-1: "+place, 1)
	}
	if _, err := c.TakeIn([]byte(edited(standIn["default-1"])), io.Discard); err == nil || !strings.Contains(err.Error(), "with no port") {
		t.Error("an entry that may be an edit or an old copy gives", err)
	}
	if c.apply(edited(standIn.Machine("default-1"))); c.running.WantedOn("default-1") != standIn.Machine("default-1") {
		t.Error("the edit was dropped")
	}
}

// A repeat of a command that was killed before it saved the file must arrive at the same target.
func TestAReplicaThatIsLeavingKeepsItsEntry(t *testing.T) {
	c := newHealedCluster(t, 1)
	drained, err := topology.Plan([]byte(c.text), topology.Drain("m1"))
	c.must(err)
	target, err := topology.Parse(drained)
	c.must(err)
	c.running, err = topology.Change{From: c.running, To: target.WithGeneration(1)}.FirstStep()
	c.must(err)
	if text, err := c.TakeIn([]byte(c.text), io.Discard); err != nil || string(text) != c.text {
		t.Errorf("%v, and the file has become:\n%s", err, text)
	}
}
