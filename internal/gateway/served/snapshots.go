package served

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

// A form is how a snapshot is written.
type form int

const (
	plainList form = iota
	gzippedList
	initialEvents // with the bookmark that ends them
	gzippedInitialEvents
	forms
)

const (
	fetchTimeout = 30 * time.Second
	// A snapshot is used again for this long, if nothing changes. After a failure, none is fetched for as long.
	snapshotLife = 10 * time.Second
	// A consistent read waits for the store. If it has brought nothing for this long, the callers that name a version get what an apiserver's cache has.
	storePatience = time.Second
)

// snapshots fetches those of one feed and form, one at a time. All the callers that came during one fetch share the next.
// So each gets a state that is no older than its request, and however many they are, the apiservers have one list to make.
type snapshots struct {
	feed *Feed
	form form
	// fromCache is for the callers that need not wait for the store. Its own is nil, and it reads at version 0.
	fromCache *snapshots

	mu             sync.Mutex
	batch, waiting []waiter // for the present fetch, and for the next
	fetching       bool
	latest         *Snapshot   // or nil
	expiry         *time.Timer // of latest
	failedAt       time.Time
}

type waiter struct {
	take       func(*Snapshot)
	anyVersion bool
	least      uint64 // the version that it names, or 0
}

// Snapshot gives take the objects for a read that an apiserver has accepted, or nil if it must be forwarded. take must not wait, and may run before Snapshot returns.
// A caller that has asked for version 0 may get an earlier snapshot, if the feed has seen no change since that.
func (f *Feed) Snapshot(read Read, take func(*Snapshot)) {
	s := &f.snapshots[plainList]
	switch {
	case read.Watch && read.gzip:
		s = &f.snapshots[gzippedInitialEvents]
	case read.Watch:
		s = &f.snapshots[initialEvents]
	case read.gzip:
		s = &f.snapshots[gzippedList]
	}
	s.serve(waiter{take, read.anyVersion, read.Version})
}

func (s *snapshots) serve(w waiter) {
	snapshot, waits := s.findOrAwait(w)
	if !waits {
		w.take(snapshot)
	}
}

func (s *snapshots) findOrAwait(w waiter) (found *Snapshot, waits bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case w.anyVersion && s.latest != nil && s.latest.edition != 0 && s.latest.edition == s.feed.currentEdition():
		s.latest.users.Add(1)
		return s.latest, false
	case time.Since(s.failedAt) < snapshotLife:
		return nil, false
	}
	s.waiting = append(s.waiting, w)
	if !s.fetching {
		s.fetching = true
		go s.serveWaiting()
	}
	return nil, true
}

func (s *snapshots) serveWaiting() {
	for s.nextBatch() {
		began := time.Now()
		snapshot, err := s.fetch()
		took, batch := time.Since(began), s.endBatch(err != nil)
		if err != nil {
			s.feed.server.Log.Debug("forwarding lists that the gateway could serve itself", "resource", s.feed.name, "because", err)
		} else {
			snapshot.users.Add(int64(len(batch)))
			s.keep(snapshot)
		}
		for _, w := range batch {
			w.take(snapshot)
		}
		pause.For(s.feed.server.ctx, min(took, lately)) // so that the apiserver rests, and the next batch is larger
	}
}

// nextBatch also drops the last snapshot, whose room the next may need.
func (s *snapshots) nextBatch() (found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batch, s.waiting = s.waiting, nil
	s.fetching = len(s.batch) > 0
	if s.fetching {
		s.dropLocked(s.latest)
	}
	return s.fetching
}

// endBatch returns its callers, and after a failure also those who wait for the next.
func (s *snapshots) endBatch(failed bool) (batch []waiter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	batch, s.batch = s.batch, nil
	if failed {
		batch, s.waiting, s.failedAt = append(batch, s.waiting...), nil, time.Now()
	}
	return batch
}

// passToCache gives up the callers that name a version. One that is ahead of the cache comes back, and stays.
func (s *snapshots) passToCache() {
	var leaving []waiter
	leaves := func(w waiter) bool {
		named := w.anyVersion || w.least != 0
		if named {
			leaving = append(leaving, w)
		}
		return named
	}
	s.mu.Lock()
	s.batch, s.waiting = slices.DeleteFunc(s.batch, leaves), slices.DeleteFunc(s.waiting, leaves)
	s.mu.Unlock()
	for _, w := range leaving {
		s.fromCache.serve(waiter{take: func(cached *Snapshot) {
			if cached == nil || cached.least >= w.least {
				w.take(cached)
				return
			}
			cached.release()
			s.serve(waiter{take: w.take})
		}})
	}
}

func (s *snapshots) keep(snapshot *Snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest = snapshot
	s.expiry = time.AfterFunc(snapshotLife, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dropLocked(snapshot)
	})
}

func (s *snapshots) dropLocked(snapshot *Snapshot) {
	if snapshot != nil && s.latest == snapshot {
		s.latest = nil
		s.expiry.Stop()
		snapshot.release()
	}
}

// fetch tries a second apiserver if the first has fallen away.
func (s *snapshots) fetch() (*Snapshot, error) {
	servers := s.feed.server.healthiest()
	first := s.feed.failed.choose(servers)
	snapshot, err := s.fetchFrom(first)
	_, refused := errors.AsType[*upstream.StatusError](err)
	if err == nil || refused || errors.Is(err, errTooLarge) || errors.Is(err, errNoRoom) || len(servers) == 1 {
		return snapshot, err
	}
	return s.fetchFrom(s.feed.failed.choose(without(servers, first)))
}

func (s *snapshots) fetchFrom(server apiserver) (*Snapshot, error) {
	f := s.feed
	ctx, cancel := context.WithTimeout(f.server.ctx, fetchTimeout)
	defer cancel()
	snapshot := &Snapshot{server: f.server, consistent: s.fromCache != nil}
	snapshot.users.Store(1)
	if snapshot.consistent {
		snapshot.edition = f.currentEdition()
	}
	go func() {
		for began := time.Now(); pause.For(ctx, tickEvery) && slices.Contains(f.server.healthiest(), server); {
			if snapshot.consistent && !snapshot.begun.Load() && time.Since(began) > storePatience {
				s.passToCache()
			}
		}
		cancel()
	}()
	if !snapshot.consistent {
		snapshot.least, _ = f.cacheVersion(ctx, server) // without which it serves only version 0
	}
	var err error
	if s.form == initialEvents || s.form == gzippedInitialEvents {
		err = snapshot.readInitialEvents(ctx, f, server, s.form == gzippedInitialEvents)
	} else {
		err = snapshot.readList(ctx, f, server, s.form == gzippedList)
	}
	if err != nil {
		snapshot.release()
		return nil, err
	}
	return snapshot, nil
}
