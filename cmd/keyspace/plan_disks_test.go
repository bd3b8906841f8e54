package main

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestPlanAsksAboutTheDisksOfANewCluster(t *testing.T) {
	const several = "machines: [a, b, c]\n"
	for name, c := range map[string]struct {
		file, typed string
		unattended  bool
		prompts     int
		explains    bool
		wantLine    string // of the planned file, or "" if it must lack the setting
		fails       bool
	}{
		"yes":                    {file: several, typed: "yes\n", prompts: 1, explains: true, wantLine: "disks_never_rolled_back: true"},
		"no":                     {file: several, typed: " No \r\n", prompts: 1, explains: true, wantLine: "disks_never_rolled_back: false"},
		"Enter alone is no word": {file: several, typed: "\ny\nno\n", prompts: 3, explains: true, wantLine: "disks_never_rolled_back: false"},
		"the input ends":         {file: several, typed: "ye", prompts: 1, explains: true, fails: true},
		"a script":               {file: several, typed: "yes\n", unattended: true, explains: true},
		"the file has chosen":    {file: several + "disks_never_rolled_back: false\n", wantLine: "disks_never_rolled_back: false"},
		"a planned file":         {file: several + "id: planned\n"},
		"one machine":            {file: "machines: [a]\n"},
	} {
		t.Run(name, func(t *testing.T) {
			var said strings.Builder
			cmd := &cobra.Command{}
			cmd.SetContext(t.Context())
			cmd.SetIn(strings.NewReader(c.typed))
			cmd.SetOut(&said)
			cmd.SetErr(&said)
			edits, err := askAboutDisks(cmd, []byte(c.file), !c.unattended)
			if (err != nil) != c.fails || strings.Count(said.String(), "Type yes or no") != c.prompts || strings.Contains(said.String(), diskQuestion) != c.explains {
				t.Fatalf("it returns %v, and says %q", err, &said)
			}
			planned, err := topology.Plan([]byte(c.file), edits...)
			if err != nil || !strings.Contains(string(planned), c.wantLine) || strings.Contains(string(planned), "disks_never") != (c.wantLine != "") {
				t.Errorf("it plans, with %v:\n%s", err, planned)
			}
		})
	}
}

func TestCtrlCEndsPlansQuestion(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	keyboard, keys := io.Pipe()
	defer keys.Close()
	cmd := &cobra.Command{}
	cmd.SetContext(ctx)
	cmd.SetIn(keyboard)
	cmd.SetOut(io.Discard)
	edits, err := askAboutDisks(cmd, []byte("machines: [a, b, c]"), true)
	if err == nil || edits != nil {
		t.Errorf("it returns %d edits, and %v", len(edits), err)
	}
}
