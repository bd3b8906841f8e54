package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
)

const (
	answerWithin = 2 * time.Second // or another replica is asked
	maxSilence   = 5 * time.Second // in the middle of an answer
	// A linearizable read may wait for a distant writer. The other replicas are asked meanwhile.
	slowAnswerWithin = 7 * time.Second
)

var errMissed = errors.New("the shard no longer holds the changes since the last segment")

// silences has when each machine last left a request unanswered, so that a shard's stripes need not each find that out.
type silences map[string]time.Time

// A source asks one Raft group. It tries first the replicas that have failed least lately, and a leader last.
type source struct {
	leader   string
	failedAt map[string]time.Time
	silences silences
}

// try calls ask for each replica until one succeeds.
func (s *source) try(group *topology.Shard, ask func(*topology.Replica) error) error {
	now := time.Now()
	rank := func(r *topology.Replica) []time.Time {
		if r.ID == s.leader {
			return []time.Time{now}
		}
		return []time.Time{s.silences[r.Machine.Name], s.failedAt[r.ID]}
	}
	var failures []error
	for _, r := range slices.SortedStableFunc(slices.Values(group.Replicas), func(a, b *topology.Replica) int { return slices.CompareFunc(rank(a), rank(b), time.Time.Compare) }) {
		began := time.Now()
		err := ask(r)
		if err == nil {
			delete(s.silences, r.Machine.Name)
			return nil
		}
		if time.Since(began) >= answerWithin {
			s.silences[r.Machine.Name] = time.Now()
		}
		s.failedAt[r.ID], failures = time.Now(), append(failures, fmt.Errorf("%s: %w", r.ID, err))
	}
	return errors.Join(failures...)
}

// mark asks the last leader how far its log is. While any replica is silent it asks the others again and again, since they may elect another.
func (s *source) mark(ctx context.Context, client *adminapi.Client, group *topology.Shard) (replica.Mark, error) {
	ctx, cancel := context.WithTimeout(ctx, slowAnswerWithin)
	defer cancel()
	type reply struct {
		from string
		mark replica.Mark
		err  error
	}
	replies, asked, failures := make(chan reply, len(group.Replicas)), map[string]bool{}, map[string]error{}
	ask := func(only string) {
		for _, r := range group.Replicas {
			if !asked[r.ID] && (only == "" || r.ID == only) {
				asked[r.ID] = true
				go func() {
					a := reply{from: r.ID}
					a.err = client.Get(ctx, r.AdminAddress, "/index", &a.mark)
					replies <- a
				}()
			}
		}
	}
	again := time.NewTicker(retryAfter)
	defer again.Stop()
	for ask(s.leader); len(asked) > 0 || slices.ContainsFunc(group.Replicas, func(r *topology.Replica) bool { return failures[r.ID] == nil }); {
		select {
		case <-again.C:
			ask("")
		case a := <-replies:
			if delete(asked, a.from); a.err == nil {
				s.leader = a.from
				return a.mark, nil
			}
			failures[a.from] = fmt.Errorf("%s: %w", a.from, a.err)
		}
	}
	return replica.Mark{}, fmt.Errorf("no leader answers: %w", errors.Join(slices.Collect(maps.Values(failures))...))
}

// moment returns one that has every write which was acknowledged before the call, and the mark that covers those.
func (s *source) moment(ctx context.Context, client *adminapi.Client, shard *topology.Shard, archived stamp) (m state.Moment, _ replica.Mark, err error) {
	request := replica.MomentRequest{Archived: int64(archived)}
	if request.Mark, err = s.mark(ctx, client, shard); err != nil {
		return m, request.Mark, err
	}
	err = s.try(shard, func(r *topology.Replica) error {
		request.Cluster, request.Replica = client.Cluster.ID, r.ID
		answer, err := post(ctx, client, r, "/moment", request)
		if err != nil {
			return err
		}
		defer func() { _ = answer.Close() }()
		encoded, err := io.ReadAll(answer)
		if err == nil {
			m, err = state.Moment{}.Next(encoded)
		}
		return err
	})
	return m, request.Mark, err
}

// history lends use the answer to a request. Once that has begun, no other replica is asked.
func (s *source) history(ctx context.Context, client *adminapi.Client, group *topology.Shard, request replica.HistoryRequest, use func(io.Reader) error) (used error) {
	err := s.try(group, func(r *topology.Replica) error {
		request.Cluster, request.Replica, request.EvenFromLeader = client.Cluster.ID, r.ID, r.ID == s.leader
		answer, err := post(ctx, client, r, "/history", request)
		if err != nil {
			if strings.Contains(err.Error(), replica.Leads) {
				s.leader = r.ID
			}
			return err
		}
		defer func() { _ = answer.Close() }()
		if used = use(answer); used != nil {
			s.failedAt[r.ID] = time.Now()
		}
		return nil
	})
	if err != nil && strings.Contains(err.Error(), replica.HistoryGone) {
		return errMissed
	}
	return errors.Join(err, used)
}

func post(ctx context.Context, client *adminapi.Client, to *topology.Replica, path string, request any) (io.ReadCloser, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	a := answer{cancel: cancel, silence: time.AfterFunc(answerWithin, func() { cancel(errors.New("it is silent")) })}
	defer a.silence.Stop()
	if a.body, err = client.Do(ctx, http.MethodPost, to.AdminAddress, path, bytes.NewReader(body)); err != nil {
		cancel(err)
		return nil, err
	}
	return a, nil
}

// An answer fails if its replica falls silent.
type answer struct {
	body    io.ReadCloser
	silence *time.Timer
	cancel  context.CancelCauseFunc
}

func (a answer) Read(p []byte) (int, error) {
	a.silence.Reset(maxSilence)
	defer a.silence.Stop()
	return a.body.Read(p)
}

func (a answer) Close() error {
	defer a.cancel(nil)
	_, _ = a.Read(make([]byte, 1)) // the connection is kept only if the end is seen
	return a.body.Close()
}
