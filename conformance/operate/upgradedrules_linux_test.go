package operate

import (
	"path/filepath"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
)

// foundInLastRelease founds a, b and c with the last release, and with own files that have some rules. upgrade restarts them as this one.
func foundInLastRelease(t *testing.T, rules string) (f *fleet, own string, upgrade func()) {
	f, own = newFleet(t), filepath.Join(t.TempDir(), "own.yaml")
	current, names := f.Executable, []string{"a", "b", "c"}
	f.Executable = harness.Release(t, harness.SecondRelease)
	f.edit(small, "shards: [default]\n"+rules)
	run(t, f.Cluster, "plan", f.ConfigFile)
	write(t, own, read(t, f.ConfigFile))
	start := func(more ...string) {
		for _, name := range names {
			f.start(name, append(more, "--config", own)...)
		}
		f.waitReady()
	}
	start("--init")
	return f, own, func() {
		for _, name := range names {
			f.stop(name)
		}
		f.Executable = current
		start()
	}
}

func TestAnUpgradedMachineThatMissesAnApplyTakesItsRules(t *testing.T) {
	t.Parallel()
	f, own, upgrade := foundInLastRelease(t, hiding)
	upgrade()
	router, client, _ := f.firstRouter()
	late := router.Machine.Name
	f.stop(late)
	f.replace("/secret/", "/other/")
	f.replace("deny: true", "level: high")
	f.change("apply")
	f.start(late, "--config", own)
	f.waitUntil("the denial to be lifted", func() bool { return !isDenied(t, client, "/secret/a") })
}

func TestAnUpgradeNeedsNoEditThatBringsADenialBack(t *testing.T) {
	t.Parallel()
	f, own, upgrade := foundInLastRelease(t, "admission: {rules: [{prefix: /secret/, deny: true}, {prefix: /x/, flow: connection, level: null}]}\n")
	f.replace("(?m)^admission: .*\n", noRules)
	f.change("apply")
	upgrade()
	router, client, _ := f.firstRouter()
	expectDenied(t, client, "/secret/a", false)

	name, blank := router.Machine.Name, read(t, own)
	f.stop(name)
	edited := filepath.Join(t.TempDir(), "edited.yaml")
	write(t, edited, strings.Replace(blank, "/x/", "/y/", 1))
	refused(t, f.Cluster, "level", "apply", "--config", edited)
	refused(t, f.Cluster, "level", f.args(name, "--config", edited, "--dir", t.TempDir(), "--init")...)
	write(t, own, strings.Replace(blank, ", level: null", "", 1))
	f.start(name, "--config", own)
	expectDenied(t, client, "/secret/a", false)
}

func TestASplitKeepsADenialThatMostMachinesSavedBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	current, names := f.Executable, []string{"a", "b", "c"}
	f.Executable = harness.Release(t, harness.SecondRelease)
	f.edit(small, "shards: [default]\nlanes: [{name: main, unified: true, routers: 1, machines: [b]}]\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	edited := filepath.Join(t.TempDir(), "edited.yaml")
	write(t, edited, read(t, f.ConfigFile))
	own := map[string]string{"a": f.ConfigFile, "b": edited, "c": edited}
	for _, name := range names {
		f.start(name, "--init", "--config", own[name])
	}
	f.waitReady()
	write(t, edited, read(t, edited)+hiding)
	f.waitUntil("the edit", func() bool { return len(f.fileOn("b").Admission.Rules)+len(f.fileOn("c").Admission.Rules) == 2 })
	f.stopEach(names)
	f.Executable = current
	for _, name := range []string{"a", "c", "b"} { // b compares its rules before its router starts
		f.start(name, "--config", own[name])
	}
	f.waitReady()

	f.stop("c") // so that a's file wins
	f.startFrom(read(t, edited)+"watch_progress_interval: 3s\n", "c")
	f.waitReady()
	refused(t, f.Cluster, "runs a rule that denies", "move-replica", "default-1", "a", "--config", f.ConfigFile)
	f.change("split", sales, "sales")
	_, client, _ := f.firstRouter()
	expectDenied(t, client, "/secret/a", true)
}
