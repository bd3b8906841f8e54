package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// A crewProcess is the fleet's end of a Crew.
type crewProcess struct {
	cmd    *exec.Cmd
	client *rpc.Client
	probes bool // it has cores of its own

	exchanging sync.Mutex // held during an exchange, so that its news stay in order

	mu   sync.Mutex
	news News // that it has not been told
}

func (f *Fleet) startCrew(ctx context.Context) error {
	c, argv := &crewProcess{probes: len(f.crews) == 0 && f.ProbeCPUs != ""}, f.CrewCommand
	if c.probes {
		argv = slices.Concat([]string{"taskset", "--cpu-list", f.ProbeCPUs}, argv)
	}
	c.cmd = exec.CommandContext(ctx, argv[0], argv[1:]...)
	c.cmd.Env, c.cmd.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr // client-go passes each request among three goroutines
	out, outErr := c.cmd.StdoutPipe()
	in, inErr := c.cmd.StdinPipe()
	start := startWithLateTimers
	if c.probes || f.Pods.PerNode == 0 { // the promise is judged by these nodes' times
		start = (*exec.Cmd).Start
	}
	if err := errors.Join(outErr, inErr, start(c.cmd)); err != nil {
		return fmt.Errorf("start a process for nodes: %w", err)
	}
	c.client, f.crews = rpc.NewClient(pipes{out, in}), append(f.crews, c)
	return nil
}

func (c *crewProcess) call(method string, argument, reply any) error {
	return c.client.Call("Crew."+method, argument, reply)
}

// tell keeps a sighting for the next exchange, in one of the lists of c.news.
func (c *crewProcess) tell(list *[]Sighting, s Sighting) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*list = append(*list, s)
}

func (c *crewProcess) exchange(recorder *record.Recorder) error {
	c.exchanging.Lock()
	defer c.exchanging.Unlock()
	return c.exchangeLocked(recorder)
}

// exchangeWithin returns after that long at the latest. The notes of a crew that is slower are recorded when they come.
func (f *Fleet) exchangeWithin(patience time.Duration) {
	over := make(chan struct{})
	go func() {
		defer close(over)
		f.inEachCrew(func(c *crewProcess) error {
			if !c.exchanging.TryLock() {
				return nil
			}
			defer c.exchanging.Unlock()
			return c.exchangeLocked(&f.recorder)
		})
	}()
	select {
	case <-over:
	case <-time.After(patience):
	}
}

func (c *crewProcess) exchangeLocked(recorder *record.Recorder) error {
	c.mu.Lock()
	news := c.news
	c.news = News{}
	c.mu.Unlock()
	var notes Notes
	err := c.call("Exchange", news, &notes)
	notes.enter(recorder, c.probes)
	return err
}

// inEachCrew does something in all at once. A failure fails the drill.
func (f *Fleet) inEachCrew(do func(*crewProcess) error) {
	var all errgroup.Group
	for _, c := range f.crews {
		all.Go(func() error { return do(c) })
	}
	if err := all.Wait(); err != nil {
		f.recorder.Unchecked("a process of nodes", err)
	}
}

// PIDs returns the processes that play the nodes.
func (f *Fleet) PIDs() (pids []int) {
	for _, c := range f.crews {
		pids = append(pids, c.cmd.Process.Pid)
	}
	return pids
}
