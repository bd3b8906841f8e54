package harness

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/host/adminapi"
)

// A Process is a program that the test started. It is killed when the test ends.
type Process struct {
	cmd      *exec.Cmd
	done     chan struct{}
	err      error       // set before done is closed
	signaled atomic.Bool // the test meant it to end
}

// Spawn starts a program in the background.
func (c *Cluster) Spawn(argv ...string) *Process {
	c.t.Helper()
	output, err := os.OpenFile(c.output, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	c.must(err)
	defer output.Close()
	p := &Process{cmd: c.command(argv[0], argv[1:]...), done: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = output, output
	c.must(p.cmd.Start())
	go func() {
		p.err = p.cmd.Wait()
		close(p.done)
	}()
	c.t.Cleanup(p.kill)
	return p
}

func (c *Cluster) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Env = append(os.Environ(), c.Env...)
	return cmd
}

// PID returns the process's ID.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Signal sends a signal, unless the process has ended.
func (p *Process) Signal(sig syscall.Signal) {
	p.signaled.Store(true)
	_ = p.cmd.Process.Signal(sig) // fails only if it has ended
}

// Wait returns the result of the process's exit.
func (p *Process) Wait() error {
	select {
	case <-p.done:
		return p.err
	case <-time.After(Patience):
		return errors.New(p.cmd.String() + " does not exit")
	}
}

func (p *Process) kill() {
	p.Signal(syscall.SIGKILL)
	<-p.done
}

func (p *Process) failed() bool {
	select {
	case <-p.done:
		return !p.signaled.Load()
	default:
		return false
	}
}

// Processes lists the replicas and routers of a status.
func Processes(status adminapi.Status) []adminapi.ProcessStatus {
	var all []adminapi.ProcessStatus
	for _, shard := range status.Shards {
		for _, r := range shard.AllReplicas() {
			all = append(all, r.ProcessStatus)
		}
	}
	for _, r := range status.Routers {
		all = append(all, r.ProcessStatus)
	}
	return all
}

// Find returns a replica or router of a status. It panics if there is none with that ID.
func Find(status adminapi.Status, id string) adminapi.ProcessStatus {
	for _, p := range Processes(status) {
		if p.ID == id {
			return p
		}
	}
	panic("the cluster has no process named " + id)
}

// Kill sends SIGKILL to replicas or routers, all at once, and waits until they are gone.
func (c *Cluster) Kill(ids ...string) {
	c.t.Helper()
	before := c.Signal(syscall.SIGKILL, ids...)
	c.WaitFor("killed processes to go", func(now adminapi.Status) bool {
		for _, id := range ids {
			if Find(now, id).PID == Find(before, id).PID {
				return false
			}
		}
		return true
	})
}

// Pause freezes replicas or routers, and waits until they have stopped. One thread
// takes the signal, and the others run on for as long as that one waits for a core.
func (c *Cluster) Pause(ids ...string) {
	c.t.Helper()
	status, deadline := c.Signal(syscall.SIGSTOP, ids...), time.Now().Add(Patience)
	for _, id := range ids {
		for ; hasThreadAwake(Find(status, id).PID); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				c.t.Fatalf("%s outruns SIGSTOP", id)
			}
		}
	}
}

// hasThreadAwake finds no threads where there is no /proc.
func hasThreadAwake(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // the pattern is sound
	return slices.ContainsFunc(threads, func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && !bytes.Contains(status, []byte("State:\tT"))
	})
}

// Resume wakes paused replicas or routers.
func (c *Cluster) Resume(ids ...string) {
	c.t.Helper()
	c.Signal(syscall.SIGCONT, ids...)
}

// Signal sends a signal to running replicas or routers, and returns the status from just before.
func (c *Cluster) Signal(sig syscall.Signal, ids ...string) adminapi.Status {
	c.t.Helper()
	status := c.Status()
	for _, id := range ids {
		pid := Find(status, id).PID
		if pid == 0 {
			c.t.Fatalf("%s is not running", id)
		}
		c.must(syscall.Kill(pid, sig))
	}
	return status
}

// Restart runs the argv of dead replicas or routers, as under --no-restart, and
// waits until they have a pid. It does not wait for them to recover.
func (c *Cluster) Restart(ids ...string) {
	c.t.Helper()
	status := c.Status()
	for _, id := range ids {
		c.Spawn(Find(status, id).Argv...)
	}
	for _, id := range ids {
		c.WaitFor(id+" to start", func(now adminapi.Status) bool { return Find(now, id).PID != 0 })
	}
}
