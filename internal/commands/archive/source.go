package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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
	// A linearizable read may wait for a distant writer. A leader is given that long only once no other has answered.
	slowAnswerWithin = 7 * time.Second
)

var errMissed = errors.New("the shard no longer holds the changes since the last segment")

// A source asks one Raft group. It tries first the replicas that have failed least lately, and a leader last.
type source struct {
	leader   string
	failedAt map[string]time.Time
}

// try calls ask for each replica until one succeeds. The leader's place is first or last.
func (s *source) try(group *topology.Shard, leaderFirst bool, ask func(*topology.Replica) error) error {
	rank := func(r *topology.Replica) time.Time {
		switch {
		case r.ID != s.leader:
			return s.failedAt[r.ID].Add(1)
		case leaderFirst:
			return time.Time{}
		}
		return time.Now()
	}
	var failures []error
	for _, r := range slices.SortedStableFunc(slices.Values(group.Replicas), func(a, b *topology.Replica) int { return rank(a).Compare(rank(b)) }) {
		err := ask(r)
		if err == nil {
			return nil
		}
		s.failedAt[r.ID], failures = time.Now(), append(failures, fmt.Errorf("%s: %w", r.ID, err))
	}
	return errors.Join(failures...)
}

// moment returns one that has every write which was acknowledged before the call, and the name of its history.
func (s *source) moment(ctx context.Context, client *adminapi.Client, shard *topology.Shard, archived stamp) (m state.Moment, history uint64, err error) {
	request := replica.MomentRequest{Archived: int64(archived)}
	for _, within := range []time.Duration{answerWithin, slowAnswerWithin} {
		err = s.try(shard, true, func(r *topology.Replica) error {
			asking, cancel := context.WithTimeout(ctx, within)
			defer cancel()
			s.leader = r.ID
			return client.Get(asking, r.AdminAddress, "/index", &request.Mark)
		})
		if !errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	if err != nil {
		return m, 0, fmt.Errorf("no leader answers: %w", err)
	}
	err = s.try(shard, false, func(r *topology.Replica) error {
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
	return m, request.History, err
}

// history lends use the answer to a request. Once that has begun, no other replica is asked.
func (s *source) history(ctx context.Context, client *adminapi.Client, group *topology.Shard, request replica.HistoryRequest, use func(io.Reader) error) (used error) {
	err := s.try(group, false, func(r *topology.Replica) error {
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
