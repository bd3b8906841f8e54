package served

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/url"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/watchstream"
	"example.com/keyspace.git/internal/wire/pause"
)

// roomPatience is how long a snapshot waits for the callers of earlier ones to finish.
const roomPatience = 10 * time.Second

var (
	errTooLarge = errors.New("the objects are too many for the gateway's memory")
	errNoRoom   = errors.New("the gateway has no room for the objects")
	errWhole    = errors.New("the initial events have ended")
)

// A Snapshot is an apiserver's own answer to one read of a feed's objects. Whoever gets one must pass it to Feed.Begin.
type Snapshot struct {
	body            []byte
	contentEncoding string
	version         uint64 // of initial events
	bookmarkAt      int    // in those
	edition         int64  // the feed's, from before the read
	server          *Server
	users           atomic.Int64
	consistent      bool        // or else it is read at version 0
	least           uint64      // a version to which the cache had come before that read, or 0
	begun           atomic.Bool // to arrive
}

func (s *Snapshot) query(of url.Values) url.Values {
	if !s.consistent {
		of.Set("resourceVersion", "0")
	}
	return of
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
		s.server.countSnapshot(-int64(cap(s.body)))
	}
}

// Write adds to the body. It first counts the memory that this needs, and waits for that if earlier snapshots have it all.
func (s *Snapshot) Write(data []byte) (int, error) {
	s.begun.Store(true)
	needed := int64(len(s.body) + len(data))
	if needed > s.server.Bytes/2 {
		return 0, errTooLarge
	}
	if needed > int64(cap(s.body)) {
		size := min(needed+needed/2, s.server.Bytes/2)
		for began := time.Now(); !s.server.countSnapshot(size - int64(cap(s.body))); {
			if time.Since(began) > roomPatience || !pause.For(s.server.ctx, tickEvery) {
				return 0, errNoRoom
			}
		}
		s.body = append(make([]byte, 0, size), s.body...)
	}
	s.body = append(s.body, data...)
	return len(data), nil
}

func (s *Snapshot) readList(ctx context.Context, f *Feed, server apiserver, gzip bool) error {
	acceptEncoding := "identity"
	if gzip {
		acceptEncoding = "gzip"
	}
	response, err := f.get(ctx, server, s.query(url.Values{}), acceptEncoding)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	s.contentEncoding = response.Header.Get("Content-Encoding")
	_, err = io.Copy(s, response.Body)
	return err
}

func (s *Snapshot) readInitialEvents(ctx context.Context, f *Feed, server apiserver, gzipped bool) error {
	var objects io.Writer = s
	endObjects := func() error { return nil }
	if gzipped {
		member := forMany.begin(s)
		s.contentEncoding, objects, endObjects = "gzip", member, func() error { return forMany.end(member) }
	}
	query := url.Values{"watch": {"true"}, "allowWatchBookmarks": {"true"}, "sendInitialEvents": {"true"}, "resourceVersionMatch": {"NotOlderThan"}}
	err := f.readWatch(ctx, server, s.query(query), func() {}, func(event watchstream.Event, frame []byte) error {
		if !event.EndsInitialEvents() {
			_, err := objects.Write(frame)
			return err
		}
		err := endObjects()
		if err != nil {
			return err
		}
		s.bookmarkAt = len(s.body)
		s.version, _ = VersionOf(event.ResourceVersion) // no log can be joined at 0
		if gzipped {
			frame = forOne.appendMember(nil, frame)
		}
		_, err = s.Write(frame)
		return cmp.Or(err, errWhole)
	})
	if !errors.Is(err, errWhole) {
		return cmp.Or(err, errCutShort)
	}
	// The watches go on from the feed's log, which may have been started along with this read.
	for began := time.Now(); s.consistent && !f.takes(s.version) && !f.isBehind() && time.Since(began) < briefRound && pause.For(ctx, tickEvery/10); {
	}
	return nil
}
