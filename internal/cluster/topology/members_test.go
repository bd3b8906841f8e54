package topology

import (
	"slices"
	"strings"
	"testing"
)

func mustPlan(t *testing.T, text string, edits ...Edit) string {
	t.Helper()
	planned, err := Plan([]byte(text), edits...)
	if err != nil {
		t.Fatal(err)
	}
	return string(planned)
}

func TestDrainPassesOverDeadMachines(t *testing.T) {
	planned := mustPlan(t, "machines: [a, b, c, d, e, f, g, h]\nshards: [pods]")
	before := mustParse(t, planned)
	for dead := range strings.FieldsSeq("b c d e f g h") {
		for _, p := range mustParse(t, mustPlan(t, planned, Drain("a", dead))).Processes() {
			if p.Machine.Name == "a" || p.Machine.Name == dead && before.MachineOf(p.ID).Name != dead {
				t.Errorf("with %s dead, %s goes to %s", dead, p.ID, p.Machine.Name)
			}
		}
	}
}

func TestASpareTakesOverTheOldMachinesPart(t *testing.T) {
	c := mustParse(t, mustPlan(t, "machines: [{name: a, runs: replicas}, b, c, {name: spare, runs: nothing, memory: 8GiB}]\nshards: [default]", ReplaceMachine("a", "spare")))
	if spare := c.Machine("spare"); c.MachineOf("default-1") != spare || spare.runs != runsReplicas || spare.MemoryBytes != 8<<30 {
		t.Errorf("the spare is %+v, and default-1 is on %s", spare, c.MachineOf("default-1").Name)
	}
}

func TestASuccessorOnTheSameHostGetsOtherPorts(t *testing.T) {
	planned := mustPlan(t, "machines: [{name: a, address: 127.0.0.1}, {name: b, address: 127.0.0.1}]\nshards: [{name: default, replicas: 1}]")
	running := mustParse(t, planned)
	target, err := (Change{From: running, To: mustParse(t, strings.Replace(planned, "default-1: a:", "default-1: b:", 1))}).Target()
	if err != nil {
		t.Fatal(err)
	}
	if r := target.Replica("default-1"); r.Machine.Name != "b" || slices.Contains(running.Addresses(), r.Address) {
		t.Errorf("default-1 goes to %s on %s", r.Address, r.Machine.Name)
	}
}
