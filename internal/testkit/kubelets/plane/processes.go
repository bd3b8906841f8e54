package plane

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"example.com/keyspace.git/internal/wire/pause"
)

const startLimit = 3 * time.Minute

// A Role is the part of the control plane that a process belongs to.
type Role string

// The roles.
const (
	Store       Role = "store"
	APIServer   Role = "apiserver"
	Gateway     Role = "gateway"
	Controllers Role = "controllers"
)

func (r Role) numbered(index int) string { return fmt.Sprint(r, "-", index+1) }

type process struct {
	*os.Process
	role  Role
	log   string
	ended chan struct{}
}

// worker returns the pid of a child, such as the process in which a gateway serves, or else the process's own.
func (p *process) worker() int {
	all, _ := procfs.AllProcs() // none, where there is no /proc
	for _, other := range all {
		if stat, err := other.Stat(); err == nil && stat.PPID == p.Pid {
			return other.PID
		}
	}
	return p.Pid
}

// processes runs programs, each with its log in a directory.
type processes struct {
	dir     string
	cpus    map[Role]string
	started []*process
}

func (ps *processes) start(role Role, argv ...string) error {
	log, err := os.Create(filepath.Join(ps.dir, role.numbered(len(ps.of(role)))+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	if cpus := ps.cpus[role]; cpus != "" {
		argv = append([]string{"taskset", "--cpu-list", cpus}, argv...)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	p := &process{cmd.Process, role, log.Name(), make(chan struct{})}
	go func() {
		_ = cmd.Wait() // the log says why
		close(p.ended)
	}()
	ps.started = append(ps.started, p)
	return nil
}

func (ps *processes) of(role Role) []*process {
	return slices.DeleteFunc(slices.Clone(ps.started), func(p *process) bool { return p.role != role })
}

// await polls ready until it succeeds, or a process has ended.
func (ps *processes) await(ctx context.Context, role Role, ready func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	for {
		err := ready(ctx)
		if err == nil {
			return nil
		}
		if err := ps.checkRunning(); err != nil {
			return err
		}
		if !pause.For(ctx, 100*time.Millisecond) {
			return fmt.Errorf("the %s did not become ready: %w", role, err)
		}
	}
}

func (ps *processes) checkRunning() error {
	for _, p := range ps.started {
		select {
		case <-p.ended:
			log, _ := os.ReadFile(p.log) // it only adds to the error
			return fmt.Errorf("a process of the %s has ended, and its log ends with %q", p.role, log[max(0, len(log)-1000):])
		default:
		}
	}
	return nil
}

// stop ends the processes, the last first. Only the store is asked, since it has processes of its own to end.
func (ps *processes) stop() {
	for _, p := range slices.Backward(ps.started) {
		signal := syscall.SIGKILL
		if p.role == Store {
			signal = syscall.SIGTERM
		}
		_ = p.Signal(signal) // it may have ended already
	}
	for _, p := range ps.started {
		<-p.ended
	}
}
