package change

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/host/adminapi"
)

// progressPoll is short, since most operations take a few commits.
const progressPoll = 20 * time.Millisecond

const goesOn = "The cluster goes on with it when it can: `keyspace status` shows how far it is, and `keyspace cancel` ends it"

// follow prints the steps of the operation that the session has begun, until that ends or stays blocked.
func (s *session) follow(ctx context.Context, own catalog.Operation) error {
	began, generation, id := time.Now(), s.cluster.Generation, own.ID
	advanced, reported := began, began
	var term uint64
	var printed int
	for ; ; time.Sleep(progressPoll) {
		leader, err := s.catalog.Leader(ctx)
		if err == nil {
			err = s.take(leader.State)
		} else if ctx.Err() != nil {
			err = errors.New("interrupted")
		}
		if err != nil {
			return fmt.Errorf("%w\n%s", err, goesOn)
		}
		operation, progress := leader.State.Operation, leader.Progress
		if progress.Operation != id {
			progress = catalog.Progress{}
		}
		if leader.Term != term {
			term, printed = leader.Term, 0
		}
		for ; printed < len(progress.Steps); printed++ {
			s.say("%s", progress.Steps[printed])
			advanced, reported = time.Now(), time.Now()
		}
		switch {
		case operation.ID != id && (s.cluster.Generation != generation || operation.Kind != own.Kind || operation.All != own.All):
			return fmt.Errorf("`keyspace %s` has taken the place of this command, which may not have finished", operation.Command)
		case operation.ID != id: // the same target, from another terminal
			id, printed = operation.ID, 0
		case operation.Failure != "":
			return errors.New(operation.Failure)
		case operation.Ended:
			return nil
		case progress.Blocked && time.Since(advanced) > safeTimeout:
			return fmt.Errorf("%s\n%s", progress.Waiting, goesOn)
		case !progress.Blocked:
			advanced = time.Now()
		}
		if progress.Waiting != "" && time.Since(reported) > reportEvery {
			reported = time.Now()
			s.say("  waiting, after %v: %s", time.Since(began).Round(time.Second), progress.Waiting)
		}
	}
}

// Cancel ends the operation that the controller is carrying out.
func Cancel(ctx context.Context, client *adminapi.Client, out io.Writer) error {
	s := newSession(client, out)
	leader, err := s.catalog.Leader(ctx)
	operation := leader.State.Operation
	switch {
	case err != nil:
		return err
	case !operation.Running():
		s.say("no operation is under way")
		return nil
	case operation.Kind == catalog.Hold:
		return fmt.Errorf("`keyspace %s` does its own work: interrupt that command", operation.Command)
	}
	if _, err := s.catalog.Request(ctx, catalog.Request{Operation: operation, End: true}); err != nil {
		return err
	}
	s.say("`keyspace %s` is canceled, and restarts nothing more", operation.Command)
	if operation.Kind == catalog.Apply {
		s.say("its file stays the cluster's: to call off a move, move the replica back")
	}
	return nil
}
