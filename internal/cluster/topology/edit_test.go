package topology

import (
	"slices"
	"strings"
	"testing"
)

const anchored = `machines:
  - &store {name: m1, address: 127.0.0.11, memory: 2GiB}
  - {<<: *store, name: m2, address: 127.0.0.12}
  - {<<: *store, name: m3, address: 127.0.0.13}
  - {<<: *store, name: m4, address: 127.0.0.14}
shards: [default]
`

func TestAnEditOfAnAnchorLeavesOtherMachinesAlone(t *testing.T) {
	for name, edit := range map[string]Edit{"drain": Drain("m1"), "replace": ReplaceMachine("m1", "m4")} {
		text, err := Plan([]byte(anchored), edit)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		before, after := mustParse(t, anchored), mustParse(t, string(text))
		for _, p := range before.Processes() {
			if moved := after.MachineOf(p.ID).Name != p.Machine.Name; moved != (p.Machine.Name == "m1") {
				t.Errorf("%s: %s was on %s, and is on %s", name, p.ID, p.Machine.Name, after.MachineOf(p.ID).Name)
			}
		}
		if slices.ContainsFunc(after.file.Machines, func(m machineEntry) bool { return m.Memory != before.file.Machines[0].Memory }) {
			t.Errorf("%s: a machine has lost what it shared:\n%s", name, text)
		}
	}
}

func TestTheEtcdPrefixCannotChange(t *testing.T) {
	if err := (Change{From: mustParse(t, anchored), To: mustParse(t, anchored+"etcd_prefix: /other\n")}).Check(); err == nil || !strings.Contains(err.Error(), "etcd_prefix") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyANewRouterMayWaitForAPort(t *testing.T) {
	const machines = "machines: [{name: m1, address: 127.0.0.1}]\nshards: [{name: default, replicas: 1}]\n"
	const two = "lanes: [{name: x, unified: true, routers: 1}, {name: y, unified: true, routers: 1}]\n"
	before := mustParse(t, machines+two+"placement: {x-a: 'm1:10', y-a: 'm1:11', x-a/unified: 'm1:20', y-a/unified: 'm1:21'}")
	three := strings.Replace(two, "]", ", {name: z, unified: true, routers: 1}]", 1)
	for edit, allowed := range map[string]bool{
		two + "placement: {x-a: 'm1:10', y-a: 'm1:11', x-a/unified: 'm1:21', y-a/unified: 'm1:20'}":                         false,
		two + "placement: {x-a: 'm1:10', y-a: 'm1:11', x-a/unified: 'm1:20', y-a/unified: 'm1:30', default-1: 'm1:21'}":     false,
		three + "placement: {x-a: 'm1:10', y-a: 'm1:11', x-a/unified: 'm1:20', y-a/unified: 'm1:30', z-a/unified: 'm1:21'}": true,
	} {
		if err := (Change{From: before, To: mustParse(t, machines+edit)}).CheckPorts(); (err == nil) != allowed {
			t.Errorf("%s: %v", edit, err)
		}
	}
}

func TestOnlyADrainedMachineCanBeDeleted(t *testing.T) {
	text, err := Plan([]byte("machines:\n- a\n- b\n- c\n- {name: d}\n"), Drain("d"))
	if err != nil {
		t.Fatal(err)
	}
	without := strings.Replace(string(text), "  - {name: d, runs: nothing}\n", "", 1)
	if planned, err := Plan([]byte(without)); err != nil || strings.Contains(string(planned), "host/d") {
		t.Errorf("the drained machine has not left (%v):\n%s", err, planned)
	}
	if _, err := Parse([]byte(strings.Replace(without, "- c\n", "- e\n", 1))); err == nil || !strings.Contains(err.Error(), "drain or replace") {
		t.Errorf("a machine with replicas was deleted: %v", err)
	}
}
