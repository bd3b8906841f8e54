package migrate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/pause"
)

// etcd's alarms have no time limit, and a request to raise one can be neither withdrawn nor made conditional. So before an
// import fences, it starts a process that stands by. If the import ends without dismissing it, that process lifts the fence.
// The import dismisses it before its first step of opening, so the fence is never lifted beside an open shard.

const (
	// lateFor outlasts the time for which a member that runs holds on to a request.
	lateFor = 10 * time.Second
	// A member that has not come back after longestStandBy is taken for gone.
	longestStandBy = 24 * time.Hour
	liftEvery      = 500 * time.Millisecond
)

// A standBy is that process, as the import sees it.
type standBy struct {
	pid   int
	input io.WriteCloser
}

// startStandBy returns once the process has said that it is ready.
func startStandBy(ctx context.Context, cmd *exec.Cmd) (*standBy, error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // out of reach of signals to the import's terminal or group
	input, err := cmd.StdinPipe()
	var output io.Reader
	if err == nil {
		output, err = cmd.StdoutPipe()
	}
	if err == nil {
		err = cmd.Start()
	}
	if err == nil {
		spare := context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() }) // it may have ended
		if _, silent := io.ReadFull(output, make([]byte, 1)); !spare() || silent != nil {
			err = errors.Join(errors.New("it did not get ready; it reads etcd's certificates and key again, so they cannot be pipes"), cmd.Wait())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("start the process that lifts the fence if this one is killed: %w", err)
	}
	return &standBy{cmd.Process.Pid, input}, nil
}

// dismiss fails only if the process is gone, and then it lifts nothing either.
func (s *standBy) dismiss() { _, _ = s.input.Write([]byte{0}) }

// StandBy writes a byte to ready, and waits for input to end.
// Unless a byte has come, it then lifts an alarm, and keeps doing so while a member may still raise it.
func StandBy(ctx context.Context, config Etcds, alarm uint64, input io.Reader, ready io.Writer) error {
	if _, err := ready.Write([]byte{0}); err != nil {
		return err
	}
	if _, err := io.ReadFull(input, make([]byte, 1)); !errors.Is(err, io.EOF) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, longestStandBy)
	defer cancel()
	return all(config.lists(), func(endpoints []string) error {
		e, err := dial(endpoints, config.TLS)
		if err != nil {
			return err
		}
		defer func() { _ = e.Close() }()
		lifting, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			_ = all(config.urls(endpoints), func(member string) error { return awaitMember(ctx, config, member) })
		}()
		for more := true; more; more = pause.For(lifting, liftEvery) {
			_, _ = e.insist(lifting, pb.AlarmRequest_DEACTIVATE, alarm) // it is sent again in any case
		}
		return ctx.Err()
	})
}

// awaitMember returns once a member can hold no old request: for lateFor it has been either in touch with its leader, or not running.
func awaitMember(ctx context.Context, config Etcds, member string) error {
	e, err := dial([]string{member}, config.TLS)
	if err != nil {
		return err
	}
	defer func() { _ = e.Close() }()
	settled := func() bool {
		if refusesConnections(ctx, member) {
			return true
		}
		ctx, cancel := context.WithTimeout(ctx, memberLimit)
		defer cancel()
		_, err := e.Get(ctx, exportMark)
		return err == nil
	}
	for since := time.Now(); time.Since(since) < lateFor && pause.For(ctx, liftEvery); {
		if !settled() {
			since = time.Now()
		}
	}
	return nil
}
