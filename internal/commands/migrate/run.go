package migrate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// The source is fenced once a round of catching up takes less than this, and not before.
const shortRound = 500 * time.Millisecond

var errStillFenced = errors.New("an earlier run has fenced the source for good; repeat the command to open the target")

// Options configure an import or an export.
type Options struct {
	Cluster *topology.Cluster
	Trust   *trust.Store
	// Admin tells an import how full the shards are.
	Admin *adminapi.Client
	Etcds Etcds
	// CutOver goes on to fence the source and open the target. Without it, the source is only read.
	CutOver bool
	// Insecure allows a move from a store with TLS to one without.
	Insecure bool
	// Kubeconfig is the path of that file. An import of Kubernetes' keys asks its apiserver where each resource is.
	Kubeconfig string
	// StandBy returns a command that calls StandBy for an import, with its standard input and output.
	StandBy  func(alarm uint64) *exec.Cmd
	Progress io.Writer
}

// A cutover is what differs between the two directions, once the copy is current.
type cutover interface {
	// committed reports whether an earlier run has fenced the source for good.
	committed() bool
	// check refuses a copy that the target could not serve as the source does, before anything is fenced.
	check(ctx context.Context) error
	// fence stops the source's writes, and unfence undoes that.
	fence(ctx context.Context) error
	unfence(ctx context.Context) error
	// settle gives the source's leases their time in the target.
	settle(ctx context.Context) error
	// dropEndedLeases ends the target's other leases, once the keys have been counted.
	dropEndedLeases(ctx context.Context) error
	// retire returns once the source can give no answer that open would make wrong, unless open sees to that itself.
	retire(ctx context.Context) error
	// open commits the move. Once it has been tried, the source stays fenced.
	open(ctx context.Context) error
}

func run(interrupt context.Context, o Options, t *transfer, c cutover) error {
	ctx, stop := context.WithCancelCause(context.WithoutCancel(interrupt))
	defer stop(nil)
	ignoreInterrupt := context.AfterFunc(interrupt, func() { stop(context.Cause(interrupt)) })
	defer ignoreInterrupt()
	err := t.Prepare(ctx, stop)
	if err == nil {
		err = c.check(ctx)
	}
	if err == nil && o.CutOver {
		err = cutOver(ctx, interrupt, o, t, c, ignoreInterrupt)
	} else if err == nil {
		fmt.Fprintln(o.Progress, "The source is untouched and still in use. Repeat with --cut-over to finish the move.")
	}
	if cause := context.Cause(ctx); err != nil && cause != nil && !errors.Is(err, cause) {
		return errors.Join(cause, err)
	}
	return err
}

func cutOver(ctx, interrupt context.Context, o Options, t *transfer, c cutover, ignoreInterrupt func() bool) error {
	if err := t.CloseIn(ctx, shortRound); err != nil {
		return fmt.Errorf("the source was not fenced: %w", err)
	}
	// With no source to go back to, only finishing puts a store in service.
	if c.committed() && !ignoreInterrupt() {
		return errStillFenced
	}
	if _, err := fmt.Fprintln(o.Progress, "Fencing the source."); err != nil && !c.committed() {
		return fmt.Errorf("the source was not fenced, since nobody would hear when to move the clients: %w", err)
	}
	start := time.Now()
	keys, err := freeze(ctx, t, c)
	if err == nil {
		err = c.retire(interrupt) // ctx ends with the source's watch
	}
	// From here on an interrupt would leave no store in service, so it is not obeyed.
	ctx = context.WithoutCancel(ctx)
	if err != nil && c.committed() {
		return errors.Join(err, errStillFenced)
	}
	if err != nil {
		return calledOff(err, c.unfence(ctx))
	}
	if err := c.open(ctx); err != nil {
		return fmt.Errorf("the cutover has begun and did not end; move no client, and repeat the command: %w", err)
	}
	fmt.Fprintf(o.Progress, "Moved %d keys. Writes were frozen for %v. Point the clients at the target now.\n",
		keys, time.Since(start).Round(time.Millisecond))
	return nil
}

// calledOff reports a failed cutover, given the outcome of lifting its fence.
func calledOff(cause, lifting error) error {
	if lifting != nil {
		return errors.Join(cause, fmt.Errorf("the source may still be fenced; repeat the command: %w", lifting))
	}
	return fmt.Errorf("the cutover was called off, and the source is as it was: %w", cause)
}

func freeze(ctx context.Context, t *transfer, c cutover) (keys int64, err error) {
	deadline, tooLong := time.Now().Add(livecopy.MaxFreeze), fmt.Errorf("the freeze reached %v", livecopy.MaxFreeze)
	ctx, cancel := context.WithDeadlineCause(ctx, deadline, tooLong)
	defer cancel()
	// A fence whose call was interrupted could go up after the call that lifts it.
	fencing, fenced := context.WithDeadlineCause(context.WithoutCancel(ctx), deadline, tooLong)
	defer fenced()
	if err := c.fence(fencing); err != nil {
		return 0, err
	}
	for _, step := range []func(context.Context) error{t.CatchUp, c.settle} {
		if err := step(ctx); err != nil {
			return 0, err
		}
	}
	if keys, err = t.verifyFrozen(ctx); err != nil {
		return 0, err
	}
	return keys, c.dropEndedLeases(ctx)
}
