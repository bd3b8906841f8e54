package harness

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

// The commits of the earlier releases, whose data and running clusters this one takes over.
const (
	FirstRelease  = "640632b"
	SecondRelease = "29af93a"
	ThirdRelease  = "1b3e25a"
	LastRelease   = "5fccd61" // of those that had no cluster version
	// Version9Release is the first that had a cluster version. This build cannot talk to it.
	Version9Release = "22ef8551"
	// RollingRelease speaks the cluster version before this build's newest.
	RollingRelease = "f84e26c8"
	// NewestRelease speaks the same cluster versions as this build.
	NewestRelease = "fa530fa4"
)

// Releases has them all, from the oldest on.
var Releases = []string{FirstRelease, SecondRelease, ThirdRelease, LastRelease, Version9Release, RollingRelease, NewestRelease}

// Release returns the program of an earlier release, built from the repository's history.
// It skips the test in a copy that lacks that history, except in CI.
func Release(t testing.TB, commit string) string {
	t.Helper()
	if err := exec.Command("git", "cat-file", "-e", commit).Run(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("this needs a git clone that has the commit %s: %v", commit, err)
	}
	name, err := makeProgram(commit, func(root, name string) error {
		if _, err := os.Stat(name); err == nil {
			return nil
		}
		const script = `git archive "$1" | tar -x -C "$2" && go -C "$2" build -trimpath -buildvcs=false -o "$3" ./cmd/keyspace`
		return runIn(root, "sh", "-c", script, "sh", commit, t.TempDir(), name)
	})
	if err != nil {
		t.Fatal(fmt.Errorf("release %s: %w", commit, err))
	}
	return name
}
