package change

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/build"
)

func TestAProgramIsTooSlowWheneverItsTimeRunsOut(t *testing.T) {
	for _, limit := range []time.Duration{0, 100 * time.Millisecond} {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		if err := exec.CommandContext(ctx, "sleep", "60").Run(); err == nil || !wasTooSlow(err.Error()) {
			t.Errorf("with %v to run, it counts as broken: %v", limit, err)
		}
		cancel()
	}
	if wasTooSlow(exec.Command("false").Run().Error()) {
		t.Error("a program that fails counts as slow")
	}
}

func TestAProgramNeedTellItsVersionOnlyOnceOnEachMachine(t *testing.T) {
	const slow = "signal: killed"
	on := func(machine, problem string) *process {
		return &process{topology.Process{Machine: &topology.Machine{Name: machine}}, adminapi.ProcessReport{BadProgram: problem}}
	}
	quick, late, broken, told := on("a", ""), on("a", slow), on("a", "exit status 1"), map[string]build.Info{}
	quick.report.Installed = build.This()
	if err := shareVersions([]*process{on("a", slow), quick}, told); err != nil {
		t.Fatal(err)
	}
	if err := shareVersions([]*process{late, broken}, told); err != nil || late.report.Installed != build.This() || broken.report.BadProgram == "" {
		t.Errorf("a later round gave %v, %+v and %+v", err, late.report, broken.report)
	}
	if shareVersions([]*process{quick, on("b", slow)}, told) == nil {
		t.Error("one machine answered for another")
	}
}
