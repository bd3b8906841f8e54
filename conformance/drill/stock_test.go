package drill

import (
	"os/exec"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

func TestApiserversOverClientV3AreServed(t *testing.T) {
	r := playWith(t, passed, "--scenario", "stock-rollout", "--scale", "0.005", "--apiservers", "3", "--seats", "8", "--duration", "3s")
	checkKubernetesCalls(t, r)
	for _, name := range append(record.Steps(), record.Leases, record.Pods, record.ConsistentReads) {
		if r.Flows[name].Stored == 0 {
			t.Errorf("%s: %+v", name, r.Flows[name])
		}
	}
	if processes := r.Flood()[0].Generator; len(processes) != 1+3 {
		t.Errorf("the nodes and three apiservers ran as %v", processes)
	}
}

func needLossyRig(t *testing.T) {
	needRig(t)
	output, err := exec.CommandContext(t.Context(), "unshare", "--net", "nft", "add table ip trial").CombinedOutput()
	if err != nil {
		t.Skipf("this machine cannot lose packets: %v: %s", err, output)
	}
}

func TestTheRigLosesPacketsUnderGetsAndSwaps(t *testing.T) {
	needLossyRig(t)
	for scenario, flags := range map[string][]string{
		"lossy-routers":  {"--apiservers", "4", "--routers", "2"},
		"sick-apiserver": nil,
	} {
		t.Run(scenario, func(t *testing.T) {
			// At a loss of 5% some packets are sure to be lost, and no connection backs off for long.
			r := playWith(t, nothingWrong, append([]string{"rig", "--scenario", scenario, "--loss", "5", "--link", "10000", "--duration", "3s"}, flags...)...)
			if r.Counts[record.PacketsLost] == 0 {
				t.Error("no packet was lost")
			}
			well, sick := r.Flows[record.Swaps], r.Flows[record.SickSwaps]
			if well.Stored == 0 || well.Delivered < well.Stored || (sick.Offered > 0) != (scenario == "sick-apiserver") {
				t.Errorf("well: %+v, sick: %+v", well, sick)
			}
		})
	}
}

func TestALossThatCannotBePlayedIsRefused(t *testing.T) {
	t.Parallel()
	for args, want := range map[string]string{
		"--scenario lossy-routers":        "needs `keyspace drill rig`",
		"rig --loss 101":                  "from 0 to 100",
		"rig --loss 1 --loss-at client-3": "client-3",
	} {
		output, err := exec.CommandContext(t.Context(), harness.Binary(t, false), strings.Fields("drill "+args)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), want) {
			t.Errorf("%s: got %v: %s", args, err, output)
		}
	}
}
