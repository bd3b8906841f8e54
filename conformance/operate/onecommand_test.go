package operate

import (
	"bufio"
	"context"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/disk"
)

// A heldCommand has been paused, as if a step of it took long.
type heldCommand struct {
	t      *testing.T
	cmd    *exec.Cmd
	output io.Reader
}

// holdCommand runs a command until it prints words.
func holdCommand(t *testing.T, c *harness.Cluster, words string, args ...string) *heldCommand {
	t.Helper()
	cmd := exec.Command(c.Executable, args...)
	out, err := cmd.StdoutPipe()
	check(t, err)
	cmd.Stderr = cmd.Stdout
	check(t, cmd.Start())
	held := &heldCommand{t, cmd, out}
	t.Cleanup(held.kill)
	var said string
	for lines := bufio.NewScanner(out); !strings.Contains(said, words); said += lines.Text() + "\n" {
		if !lines.Scan() {
			t.Fatalf("keyspace %v ended without saying %q:\n%s", args, words, said)
		}
	}
	check(t, cmd.Process.Signal(syscall.SIGSTOP))
	return held
}

func (h *heldCommand) kill() { _, _ = h.cmd.Process.Kill(), h.cmd.Wait() } // it may have ended

// finish returns the rest of what the command prints.
func (h *heldCommand) finish() (string, error) {
	check(h.t, h.cmd.Process.Signal(syscall.SIGCONT))
	rest, err := io.ReadAll(h.output)
	check(h.t, err)
	return string(rest), h.cmd.Wait()
}

func TestOneCommandAtATime(t *testing.T) {
	t.Parallel()
	f := foundFleet(t)
	endpoints := f.statusOn("a").Endpoints
	client := f.Dial(nil, endpoints...)
	put(t, client, sales+"a", "before")
	dir := filepath.Join(f.Dir, "b")
	split := []string{"split", sales, "sales", "--dir", dir}
	first := holdCommand(t, f.Cluster, "restarting", split...)

	f.stop("a")
	f.start("a")
	for _, second := range [][]string{split, {"export", "--to", endpoints[0], "--dir", dir}, {"reopen", "--dir", dir}} {
		refused(t, f.Cluster, "another command", second...)
	}

	// A new leader gives the first command up, since that does not come to it.
	f.stop("b")
	f.start("b")
	f.stop("c")
	f.start("c")
	var lock *adminapi.Hold
	f.waitUntil("the first command's hold to lapse", func() bool {
		lock, _ = f.admin().Catalog().Hold(t.Context(), "test")
		return lock != nil
	})
	if out, err := first.finish(); err == nil {
		t.Fatalf("a split went on without its hold:\n%s", out)
	}

	// A command that is awake keeps its hold without one machine, but not without two.
	f.stop("a")
	check(t, lock.Err())
	f.stop("c")
	guarded := lock.Guard(patient(t))
	if <-guarded.Done(); !strings.Contains(context.Cause(guarded).Error(), "another command could start") {
		t.Fatalf("without a majority, the command ended with %v", context.Cause(guarded))
	}
	lock.Close()
	refused(t, f.Cluster, "the catalog has no quorum", "restart", "--dir", dir)
	f.start("a")
	f.start("c")
	f.waitReadyOn("b", 3)
	f.waitUntil("the hold that was lost to lapse", func() bool { return f.catalog().Operation.Failure != "" })
	run(t, f.Cluster, split...)
	expect(t, client, sales+"a", "before")
}

func TestOneBackupAtATimeInADirectory(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, harness.Options{Config: "shards: [default]"}), t.TempDir()
	other, err := disk.OS().Lock(dir)
	check(t, err)
	refused(t, c, "another backup", "backup", dir, "--dir", c.Dir)
	check(t, other.Close())
	run(t, c, "backup", dir, "--dir", c.Dir)
}

func TestABackupWithAnOldFileIsRefusedWithoutSupervisors(t *testing.T) {
	t.Parallel()
	c := harness.New(t, harness.Options{Config: "shards: [default]"})
	up := c.Launch()
	c.WaitReady()
	old := filepath.Join(t.TempDir(), "old.yaml")
	write(t, old, read(t, filepath.Join(c.Dir, "cluster.yaml")))
	put(t, c.Client(""), sales+"a", "before")
	split := []string{"split", sales, "sales", "--dir", c.Dir}
	holdCommand(t, c, "has the keys", split...).kill()
	up.Signal(syscall.SIGKILL)
	_ = up.Wait()
	refused(t, c, "a split that this cluster file lacks", "backup", t.TempDir(), "--config", old)

	c.KillAll()
	c.ConfigFile = "" // the directory has a later one
	up = c.Launch()
	c.WaitReady()
	run(t, c, split...)
	up.Signal(syscall.SIGKILL)
	_ = up.Wait()
	refused(t, c, "out of date", "backup", t.TempDir(), "--config", old)
	if out := run(t, c, "backup", t.TempDir(), "--dir", c.Dir); !strings.Contains(out, `"sales": 1 keys`) {
		t.Errorf("the backup lacks the moved key:\n%s", out)
	}
}
