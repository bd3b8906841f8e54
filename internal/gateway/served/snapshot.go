package served

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/gateway/watchstream"
	"example.com/keyspace.git/internal/wire/pause"
)

// A form is how a snapshot is written.
type form int

const (
	plainList form = iota
	gzippedList
	initialEvents // with the bookmark that ends them
	forms
)

const (
	fetchTimeout = 30 * time.Second
	// A snapshot is used again for this long, if nothing changes. After a failure, none is fetched for as long.
	snapshotLife = 10 * time.Second
	// roomPatience is how long a snapshot waits for the callers of earlier ones to finish.
	roomPatience = 10 * time.Second
)

var (
	errTooLarge = errors.New("the objects are too many for the gateway's memory")
	errNoRoom   = errors.New("the gateway has no room for the objects")
	errWhole    = errors.New("the initial events have ended")
	seed        = maphash.MakeSeed()
)

// A Snapshot is an apiserver's own answer to one consistent read of a feed's objects. Whoever gets one must pass it to Feed.Begin.
type Snapshot struct {
	body            []byte
	contentEncoding string
	version         uint64 // of initial events
	bookmarkAt      int    // in those
	edition         int64  // the feed's, from before the read
	room            *room.Room
	claim           room.Claim
	users           atomic.Int64
}

// bodyFor leaves out the bookmark after the objects, for a watch that begins with them only since it names no version.
func (s *Snapshot) bodyFor(read Read) []byte {
	if read.Watch && !read.InitialEvents {
		return s.body[:s.bookmarkAt]
	}
	return s.body
}

func (s *Snapshot) release() {
	if s != nil && s.users.Add(-1) == 0 {
		s.room.Give(s.claim)
	}
}

// snapshots fetches those of one feed and form, one at a time. All the callers that came during one fetch share the next.
// So each gets a state that is no older than its request, and however many they are, the apiservers have one list to make.
type snapshots struct {
	feed *Feed
	form form

	mu       sync.Mutex
	waiting  []func(*Snapshot)
	fetching bool
	latest   *Snapshot   // or nil
	expiry   *time.Timer // of latest
	failedAt time.Time
}

// Snapshot gives take the objects for a read that an apiserver has accepted, or nil if it must be forwarded. take must not wait, and may run before Snapshot returns.
// A caller that has asked for version 0 may get an earlier snapshot, if the feed has seen no change since that.
func (f *Feed) Snapshot(read Read, take func(*Snapshot)) {
	s := &f.snapshots[plainList]
	if read.Watch {
		s = &f.snapshots[initialEvents]
	} else if read.gzip {
		s = &f.snapshots[gzippedList]
	}
	snapshot, waits := s.findOrAwait(read.anyVersion, take)
	if !waits {
		take(snapshot)
	}
}

func (s *snapshots) findOrAwait(anyVersion bool, take func(*Snapshot)) (found *Snapshot, waits bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case anyVersion && s.latest != nil && s.latest.edition != 0 && s.latest.edition == s.feed.currentEdition():
		s.latest.users.Add(1)
		return s.latest, false
	case time.Since(s.failedAt) < snapshotLife:
		return nil, false
	}
	s.waiting = append(s.waiting, take)
	if !s.fetching {
		s.fetching = true
		go s.serveWaiting()
	}
	return nil, true
}

func (s *snapshots) serveWaiting() {
	for batch := s.nextBatch(); len(batch) > 0; batch = s.nextBatch() {
		began := time.Now()
		snapshot, err := s.fetch()
		took := time.Since(began)
		if err == nil {
			err = s.takeRoom(snapshot)
		}
		if err != nil {
			s.feed.server.Log.Debug("forwarding lists that the gateway could serve itself", "resource", s.feed.name, "because", err)
			snapshot, batch = nil, append(batch, s.fail()...)
		} else {
			snapshot.users.Store(int64(len(batch)) + 1)
			s.keep(snapshot)
		}
		for _, take := range batch {
			take(snapshot)
		}
		pause.For(s.feed.server.ctx, min(took, lately)) // so that the apiserver rests, and the next batch is larger
	}
}

// nextBatch also drops the last snapshot, whose room the next may need.
func (s *snapshots) nextBatch() (batch []func(*Snapshot)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	batch, s.waiting = s.waiting, nil
	s.fetching = len(batch) > 0
	if s.fetching {
		s.dropLocked(s.latest)
	}
	return batch
}

// fail returns those who wait.
func (s *snapshots) fail() (waiting []func(*Snapshot)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	waiting, s.waiting, s.failedAt = s.waiting, nil, time.Now()
	return waiting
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

func (s *snapshots) takeRoom(snapshot *Snapshot) error {
	server := s.feed.server
	snapshot.room = server.Room
	snapshot.claim = room.Claim{Account: maphash.Comparable(seed, s), Use: room.ListAnswer, Bytes: int64(cap(snapshot.body))}
	for began := time.Now(); !server.Room.Take(snapshot.claim); {
		if time.Since(began) > roomPatience || !pause.For(server.ctx, tickEvery) {
			return errNoRoom
		}
	}
	return nil
}

func (s *snapshots) fetch() (*Snapshot, error) {
	f := s.feed
	ctx, cancel := context.WithTimeout(f.server.ctx, fetchTimeout)
	defer cancel()
	servers := healthiest(f.server.APIServers)
	server := servers[rand.N(len(servers))]
	go func() {
		for pause.For(ctx, tickEvery) && slices.Contains(healthiest(f.server.APIServers), server) {
		}
		cancel()
	}()
	snapshot := &Snapshot{edition: f.currentEdition()}
	if s.form == initialEvents {
		return snapshot, snapshot.readInitialEvents(ctx, f, server)
	}
	return snapshot, snapshot.readList(ctx, f, server, s.form == gzippedList)
}

func (s *Snapshot) readList(ctx context.Context, f *Feed, server *upstream.Server, gzip bool) error {
	acceptEncoding := "identity"
	if gzip {
		acceptEncoding = "gzip"
	}
	response, err := f.get(ctx, server, url.Values{}, acceptEncoding)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	s.contentEncoding = response.Header.Get("Content-Encoding")
	s.body, err = io.ReadAll(io.LimitReader(response.Body, f.server.Bytes+1))
	if int64(len(s.body)) > f.server.Bytes {
		return errTooLarge
	}
	return err
}

func (s *Snapshot) readInitialEvents(ctx context.Context, f *Feed, server *upstream.Server) error {
	query := url.Values{"watch": {"true"}, "allowWatchBookmarks": {"true"}, "sendInitialEvents": {"true"}, "resourceVersionMatch": {"NotOlderThan"}}
	err := f.readWatch(ctx, server, query, func() {}, func(event watchstream.Event, frame []byte) error {
		s.body = append(s.body, frame...)
		switch {
		case int64(len(s.body)) > f.server.Bytes:
			return errTooLarge
		case event.EndsInitialEvents():
			s.version, _ = VersionOf(event.ResourceVersion) // no log can be joined at 0
			s.bookmarkAt = len(s.body) - len(frame)
			return errWhole
		}
		return nil
	})
	if !errors.Is(err, errWhole) {
		return cmp.Or(err, errCutShort)
	}
	// The watches go on from the feed's log, which may have been started along with this read.
	for began := time.Now(); !f.isOpen() && time.Since(began) < askTimeout && pause.For(ctx, tickEvery/10); {
	}
	return nil
}
