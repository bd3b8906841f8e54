package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The README's commands, with a repository on this machine in place of the URL.
func TestGoInstallWorksFromAGitURL(t *testing.T) {
	repo, home := t.TempDir(), t.TempDir()
	cache := strings.TrimSpace(run(t, nil, "go", "env", "GOMODCACHE"))
	env := []string{
		"GIT_CONFIG_GLOBAL=" + filepath.Join(home, "gitconfig"), "GIT_ALLOW_PROTOCOL=file:https", "GOBIN=" + home,
		"GOPRIVATE=example.com", "GOSUMDB=off", "GOFLAGS=-modcacherw -trimpath",
		"GOMODCACHE=" + filepath.Join(home, "modules"), "GOPROXY=file://" + filepath.Join(cache, "cache", "download"),
	}
	run(t, nil, "cp", "-R", "../../cmd", "../../internal", "../../go.mod", "../../go.sum", repo)
	run(t, env, "git", "-C", repo, "init")
	run(t, env, "git", "-C", repo, "add", ".")
	run(t, env, "git", "-C", repo, "-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "-m", "test")

	run(t, env, "git", "config", "--global", "url.file://"+repo+".insteadOf", "https://example.com/keyspace")
	run(t, env, "go", "install", "example.com/keyspace.git/cmd/keyspace@latest")
	if version := run(t, nil, filepath.Join(home, "keyspace"), "version"); !strings.Contains(version, "v0.0.0-") {
		t.Errorf("the installed program says %q", version)
	}
}

func run(t *testing.T, env []string, argv ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", argv, err, out)
	}
	return string(out)
}
