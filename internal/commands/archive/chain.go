package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"reflect"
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
	name     string
	log      *slog.Logger
	sources  map[string]*source // by Raft group
	chain    chainEnd
	silences silences
	copies   *copier
	began    stamp
	resumed  bool
	stall    stall

	restorable atomic.Int64 // the latest stamp to which the shard can be restored, or 0
}

// A chainEnd is what the next segment builds on. Its zero value begins a chain.
type chainEnd struct {
	segment
	basis        basis
	moment       state.Moment
	dictionaries map[int][]packing.ID // by group; nil if the segment is an earlier follower's
}

func (f *follower) newShardFollower(name string) *shardFollower {
	log := f.Log.With("shard", name)
	return &shardFollower{follower: f, name: name, log: log, sources: map[string]*source{}, silences: silences{}, copies: newCopier(f, log), began: stampNow()}
}

func (s *shardFollower) follow(ctx context.Context) {
	trouble := complaint{log: s.log, what: "save the changes"}
	for wait := time.Duration(0); pause.For(ctx, wait); {
		var err error
		if v := s.view.Load(); v.follows(s.name) { // or a restore has gone back to before its split
			if err = s.resume(ctx); err == nil {
				err = s.extend(ctx, v)
			}
			if errors.Is(err, errSucceeded) {
				return
			}
			trouble.note(ctx, err)
			s.noteStall(ctx, err)
		}
		// On the second, so that all shards' moments are close.
		if wait = time.Until(time.Now().Add(segmentEvery).Truncate(segmentEvery)); err != nil {
			wait = retryAfter
		}
	}
}

// resume takes up the newest chain, once, if its last segment can be read.
func (s *shardFollower) resume(ctx context.Context) error {
	if s.resumed {
		return nil
	}
	last, err := lastSegment(ctx, s.Storage, s.name)
	if s.resumed = err == nil; last.at == 0 {
		return err
	}
	var read skimmer
	err = last.read(ctx, s.Storage, &read)
	if s.chain = (chainEnd{segment: last, basis: read.Basis}); err != nil {
		s.breakChain(err)
		return nil
	}
	if read.Copy != 0 {
		s.copies.resume(ctx, segment{shard: s.name, at: read.Copy})
	}
	s.log.Info("resuming", "from", last.at, "revision", last.revision)
	s.noteRestorable()
	return nil
}

// noteRestorable goes by the clock if the chain's stamps are ahead of that, as they are after it has been set back.
func (s *shardFollower) noteRestorable() {
	if s.copies.leadTo(s.chain.segment) {
		s.restorable.Store(int64(min(s.chain.at, stampNow())))
	}
}

func (s *shardFollower) breakChain(why any) {
	s.log.Warn("the archive has a gap, so a new full copy is taken", "after", s.chain.at, "revision", s.chain.revision, "why", why)
	s.chain = chainEnd{segment: segment{at: s.chain.at}}
	s.copies.forget()
}

func (s *shardFollower) sourceOf(group *topology.Shard) *source {
	if s.sources[group.Name] == nil {
		s.sources[group.Name] = &source{failedAt: map[string]time.Time{}, silences: s.silences}
	}
	return s.sources[group.Name]
}

// gatesOf returns a basis's Gates. A new shard serves for a moment before its leader records the layout's keys as its own, which changes nothing.
func gatesOf(moment state.Moment, layoutKeys []byte) []byte {
	owned := []byte(cmp.Or(moment.Owned, string(layoutKeys)))
	return shardapi.MoveState{Load: moment.Gates.Load, Fences: moment.Gates.Fences}.AppendGates(owned)
}

func (s *shardFollower) extend(ctx context.Context, v *view) error {
	shard := v.client.Cluster.Shard(s.name)
	s.copies.collect(ctx)
	// An archive that has yet to become restorable is as old as its follower, so that the alert sees that too.
	moment, mark, err := s.sourceOf(shard).moment(ctx, v.client, shard, cmp.Or(stamp(s.restorable.Load()), s.began))
	if err != nil {
		return err
	}
	keys := v.client.Cluster.Ownership(shard).Append(nil)
	next := chainEnd{
		segment: segment{shard: s.name, at: max(stampNow(), s.chain.at+1), revision: moment.Revision}, moment: moment, dictionaries: map[int][]packing.ID{},
		basis: basis{mark.History, moment.Epoch, len(shard.Stripes), keys, gatesOf(moment, keys), v.LeftOut},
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
	if err := s.turn.check(ctx); err != nil {
		return err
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
	s.noteRestorable()
	return nil
}

// writeSegment also fills next's dictionaries.
func (s *shardFollower) writeSegment(ctx context.Context, w io.Writer, v *view, last, next chainEnd) error {
	encoded, err := json.Marshal(head{File: next.file(), Setting: v.since, Copy: s.copies.lastAt, Alone: last.dictionaries == nil, Basis: next.basis})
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
