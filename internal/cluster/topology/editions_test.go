package topology

import (
	"regexp"
	"strings"
	"testing"
)

// change returns the first file of a change to the text's, and that text as a command then saves it.
func change(t *testing.T, running *Cluster, text string) (*Cluster, string) {
	t.Helper()
	target, err := (Change{From: running, To: mustParse(t, text)}).Target()
	if err == nil {
		err = (Change{From: running, To: target}).CheckMoves()
	}
	if err == nil {
		target, err = (Change{From: running, To: target.WithGeneration(running.Generation + 1)}).FirstStep()
	}
	if err == nil {
		err = (Change{From: running, To: target}).Check()
	}
	if err != nil {
		t.Fatal(err)
	}
	return target, saved(t, text, target)
}

func saved(t *testing.T, text string, running *Cluster) string {
	t.Helper()
	planned, err := Plan([]byte(text), SetGeneration(running.Generation), SetEditions(running), SetMembers(running))
	if err != nil || !mustParse(t, string(planned)).SameLayout(running) {
		t.Fatalf("the operator's file is not the cluster's: %v\n%s", err, planned)
	}
	return string(planned)
}

func TestNewStripesUseNewMachinesAndOldOnesStay(t *testing.T) {
	planned, err := Plan([]byte("shards: [{name: default, stripes: 2}]\nmachines: [a, b, c]\n"))
	if err != nil {
		t.Fatal(err)
	}
	before := mustParse(t, string(planned))
	both, text := change(t, before, strings.NewReplacer("stripes: 2", "stripes: 4", "a, b, c", "a, b, c, d, e, f").Replace(string(planned)))
	if shard := both.Default(); both.Unsettled() || len(shard.Stripes) != 2 || len(shard.Spares) != 4 {
		t.Fatalf("the change begins with\n%s", text)
	}
	after, err := both.WithOneEdition("default", true)
	if err != nil {
		t.Fatal(err)
	}
	saved(t, text, after)
	held := map[string]int{}
	for _, stripe := range after.Default().Stripes {
		for _, r := range stripe.Replicas {
			if held[r.Machine.Name]++; held[r.Machine.Name] > 2 || r.Address != both.Replica(r.ID).Address {
				t.Errorf("%s is at %s, and machines hold %v", r.ID, r.Address, held)
			}
		}
	}

	calledOff, _ := change(t, both, strings.Replace(text, "stripes: 4", "stripes: 2", 1))
	if back, err := calledOff.WithOneEdition("default", false); err != nil || !calledOff.Default().CalledOff || back.Replica("default-s1-3").Address != before.Replica("default-s1-3").Address {
		t.Errorf("calling it off: %v", err)
	}
}

func TestAPlacementThatLacksAStripeChangesNothing(t *testing.T) {
	planned, err := Plan([]byte("machines: [a, b, c, d, e]\n"))
	if err != nil {
		t.Fatal(err)
	}
	short := regexp.MustCompile(`  events-s4-.*\n`).ReplaceAllString(string(planned), "")
	if _, err := (Change{From: mustParse(t, string(planned)), To: mustParse(t, short)}).Target(); err == nil || !strings.Contains(err.Error(), "give the shard `stripes`") {
		t.Errorf("got %v", err)
	}
}

// The operator's file still has the edition as called off, when the command is run again.
func TestStripesStayAfterACallOffThatCameTooLate(t *testing.T) {
	planned, err := Plan([]byte("shards: [{name: default, stripes: 1}]\nmachines: [a, b, c, d, e]\n"))
	if err != nil {
		t.Fatal(err)
	}
	both, text := change(t, mustParse(t, string(planned)), strings.Replace(string(planned), "stripes: 1", "stripes: 3", 1))
	calledOff, text := change(t, both, strings.Replace(text, "stripes: 3", "stripes: 1", 1))
	switched, err := calledOff.WithOneEdition("default", true)
	if err != nil {
		t.Fatal(err)
	}
	back, err := (Change{From: switched, To: mustParse(t, text)}).Target()
	if err != nil {
		t.Fatal(err)
	}
	for _, stripe := range switched.Default().Stripes {
		for _, r := range stripe.Replicas {
			if now := back.Replica(r.ID).Address; now != r.Address {
				t.Errorf("%s would move from %s to %s", r.ID, r.Address, now)
			}
		}
	}
}
