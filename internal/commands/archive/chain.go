package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const segmentEvery, retryAfter = time.Second, 250 * time.Millisecond

// A shardFollower adds a segment to one shard's chain each second.
type shardFollower struct {
	*follower
	name    string
	log     *slog.Logger
	sources map[string]*source // by Raft group
	chain   chainEnd
	copies  copier

	restorable *atomic.Int64 // see progress
}

// A chainEnd is what the next segment builds on. Its zero value begins a chain.
type chainEnd struct {
	segment
	basis        basis
	moment       state.Moment
	dictionaries map[int][]packing.ID // by group; nil if the segment is an earlier follower's
}

func (f *follower) followShard(ctx context.Context, name string, found history, restorable *atomic.Int64) {
	s := &shardFollower{follower: f, restorable: restorable, name: name, log: f.Log.With("shard", name), sources: map[string]*source{}}
	s.copies = newCopier(f, s.log)
	s.resume(ctx, found)
	trouble := complaint{log: s.log, what: "save the changes"}
	for wait := time.Duration(0); pause.For(ctx, wait); {
		err := s.extend(ctx)
		trouble.note(ctx, err)
		// On the second, so that all shards' moments are close.
		if wait = time.Until(time.Now().Add(segmentEvery).Truncate(segmentEvery)); err != nil {
			wait = retryAfter
		}
	}
}

// resume takes up the newest chain, if its last segment can be read.
func (s *shardFollower) resume(ctx context.Context, found history) {
	if len(found.segments) == 0 {
		return
	}
	var read skimmer
	last := found.segments[len(found.segments)-1]
	if err := last.read(ctx, s.Storage, &read); err != nil {
		s.log.Warn("the archive has a gap, so a new full copy is taken", "why", err)
		return
	}
	s.chain = chainEnd{segment: last, basis: read.Basis}
	for _, g := range slices.Backward(found.chainTo(last)) {
		if found.hasCopy(g) {
			s.copies.resume(ctx, g)
			break
		}
	}
	s.log.Info("resuming", "from", last.at, "revision", last.revision)
}

func (s *shardFollower) breakChain(why any) {
	s.log.Warn("the archive has a gap, so a new full copy is taken", "after", s.chain.at, "revision", s.chain.revision, "why", why)
	s.chain = chainEnd{segment: segment{at: s.chain.at}}
	s.copies.forget()
}

func (s *shardFollower) sourceOf(group *topology.Shard) *source {
	if s.sources[group.Name] == nil {
		s.sources[group.Name] = &source{failedAt: map[string]time.Time{}}
	}
	return s.sources[group.Name]
}

func (s *shardFollower) extend(ctx context.Context) error {
	v := s.view.Load()
	shard := v.client.Cluster.Shard(s.name)
	if shard == nil {
		return errors.New("the cluster no longer has this shard")
	}
	if s.copies.collect(ctx); s.copies.leadTo(s.chain.segment) {
		s.restorable.Store(int64(s.chain.at))
	}
	moment, history, err := s.sourceOf(shard).moment(ctx, v.client, shard, stamp(s.restorable.Load()))
	if err != nil {
		return err
	}
	gates := shardapi.MoveState{Load: moment.Gates.Load, Fences: moment.Gates.Fences}.AppendGates([]byte(moment.Owned))
	next := chainEnd{
		segment: segment{shard: s.name, at: max(stampNow(), s.chain.at+1), revision: moment.Revision}, moment: moment, dictionaries: map[int][]packing.ID{},
		basis: basis{history, moment.Epoch, len(shard.Stripes), v.client.Cluster.Ownership(shard).Append(nil), gates, v.LeftOut},
	}
	if s.chain.revision > 0 && !reflect.DeepEqual(next.basis, s.chain.basis) {
		s.breakChain("the shard has been restored or recovered, or other keys are in it")
	}
	last, copyDue := s.chain, s.copies.due()
	switch {
	case last.revision == 0:
		last.revision = next.revision
	case last.revision > next.revision:
		return errors.New("the replica that was asked is behind the archive")
	default:
		next.before = last.at
	}
	if copyDue {
		last.moment, last.dictionaries = state.Moment{}, nil
	}
	err = saveChecked(ctx, s.Storage, next.file(), func(w io.Writer) error { return s.writeSegment(ctx, w, v, last, next) })
	if errors.Is(err, errMissed) {
		s.breakChain(errMissed)
		return nil
	} else if err != nil {
		return err
	}
	if s.chain = next; copyDue {
		s.copies.begin(ctx, v.client, next.segment)
	}
	return nil
}

// writeSegment also fills next's dictionaries.
func (s *shardFollower) writeSegment(ctx context.Context, w io.Writer, v *view, last, next chainEnd) error {
	encoded, err := json.Marshal(head{File: next.file(), Setting: v.since, Alone: last.dictionaries == nil, Basis: next.basis})
	err = cmp.Or(err, codec.WriteChunk(w, encoded), codec.WriteChunk(w, next.moment.AppendAfter(nil, last.moment)))
	shard := v.client.Cluster.Shard(s.name)
	groups := append([]*topology.Shard{shard}, shard.Stripes...)
	for i, end := next.basis.keyGroups(); i <= end && err == nil; i++ {
		request := replica.HistoryRequest{From: last.revision + 1, Through: next.revision, Ranges: v.LeftOut.rest(), Dictionaries: last.dictionaries[i]}
		err = s.sourceOf(groups[i]).history(ctx, v.client, groups[i], request, func(answer io.Reader) error {
			return readHistory(io.TeeReader(answer, w),
				func(listed []byte) { next.dictionaries[i] = shardapi.ListedDictionaries(listed) },
				func(events []byte) error { s.copies.changedBytes += int64(len(events)); return nil })
		})
	}
	return err
}
