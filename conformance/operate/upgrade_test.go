package operate

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/version"
)

// An upgrade is a cluster of an earlier release, whose machines each have a program file of their own.
type upgrade struct {
	*fleet
	programs string
}

var upgraded = []string{"a", "b", "c"}

func startUpgrade(t *testing.T, old string) upgrade { return startUpgradeOf(t, old, "") }

func startUpgradeOf(t *testing.T, old, layout string) upgrade {
	u := upgrade{newFleet(t), t.TempDir()}
	u.edit(small, layout)
	current := u.Executable
	u.Executable = old
	run(t, u.Cluster, "plan", u.ConfigFile)
	u.install(old, upgraded...)
	for _, name := range upgraded {
		u.Executable = filepath.Join(u.programs, name)
		u.start(name, "--init")
	}
	u.Executable = current
	u.waitReady()
	return u
}

func (u upgrade) install(program string, machines ...string) {
	for _, machine := range machines {
		name := filepath.Join(u.programs, machine)
		check(u.t, exec.Command("cp", program, name+".new").Run())
		check(u.t, os.Rename(name+".new", name))
	}
}

func (u upgrade) stopAllAndStart() {
	for _, name := range upgraded {
		u.stop(name)
	}
	u.startInstalled(upgraded...)
	u.waitReady()
}

func script(t *testing.T, text string) string {
	name := filepath.Join(t.TempDir(), "program")
	check(t, os.WriteFile(name, []byte("#!/bin/sh\n"+text+"\n"), 0o700))
	return name
}

// The denial is only in the machines' directories, and in the catalog of a release that has one.
func TestEveryReleaseIsUpgradedByAStopOfEveryMachine(t *testing.T) {
	t.Parallel()
	for _, release := range harness.Releases {
		t.Run(release, func(t *testing.T) {
			old := harness.Release(t, release)
			u := startUpgradeOf(t, old, small)
			client := u.Dial(nil, u.waitReady().Endpoints...)
			put(t, client, "key", "saved")
			rolls := release == harness.RollingRelease || release == harness.NewestRelease
			hasCatalog := rolls || release == harness.Version9Release
			if hasCatalog {
				edited := filepath.Join(t.TempDir(), "edited.yaml")
				write(t, edited, read(t, u.ConfigFile)+hiding)
				if out, err := exec.Command(old, "apply", "--config", edited).CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, out)
				}
			}
			u.install(u.Executable, upgraded...)
			if !rolls {
				refused(t, u.Cluster, adminapi.UpgradeByFullStop, "restart", "--config", u.ConfigFile)
			}
			u.stopAllAndStart()
			expect(t, client, "key", "saved")
			expectDenied(t, client, "/secret/a", hasCatalog)
			if release != harness.NewestRelease {
				u.expectVersion(version.Oldest)
				u.change("finalize")
			}
			u.expectVersion(version.Newest)
			u.change("check")
		})
	}
}

func TestAnUpgradeFromAReleaseThatWasNotFinalizedSaysToFinalize(t *testing.T) {
	t.Parallel()
	u := startUpgradeOf(t, harness.Release(t, harness.Version9Release), "shards: [default]\n")
	client := u.Dial(nil, u.waitReady().Endpoints...)
	put(t, client, "key", "saved")
	u.install(harness.Release(t, harness.RollingRelease), upgraded...)
	u.stopAllAndStart()

	u.install(u.Executable, upgraded...)
	refused(t, u.Cluster, "first run `keyspace finalize`", "restart", "--config", u.ConfigFile)
	u.change("finalize")
	u.change("restart")
	u.change("finalize")
	u.expectVersion(version.Newest)
	expect(t, client, "key", "saved")
}

func TestUpgradeRefusesABadProgramAndAsksAgainWhenOneIsSlowToStart(t *testing.T) {
	t.Parallel()
	u := startUpgradeOf(t, harness.Release(t, harness.RollingRelease), "shards: [default]\n")
	u.install(script(t, "exit 1"), upgraded...)
	refused(t, u.Cluster, "nothing was stopped", "restart", "--config", u.ConfigFile)

	once := t.TempDir() + "/once"
	u.install(script(t, `[ "$1" = version ] && mkdir `+once+` 2>/dev/null && exec sleep 5; exec `+u.Executable+` "$@"`), upgraded...)
	if out := u.change("restart"); !strings.Contains(out, "every running process has its machine's program") {
		t.Error("the upgrade is not over")
	}
	for _, p := range harness.Processes(u.waitReady()) {
		if p.Protocol != version.Newest {
			t.Errorf("%s was left with protocol %d", p.ID, p.Protocol)
		}
	}
}
