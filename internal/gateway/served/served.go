// Package served answers many callers' lists and watches from a few of the gateway's own.
//
// It grants nothing and remembers no right. Each read first goes to an apiserver as its caller's own request, which is so authorized and audited as ever.
// Only once the apiserver has accepted it is it handed to this package, and ended there.
//
//	read.go      which requests can be served
//	feed.go      one selection's log of events, which follow.go fills from those of apiservers.go, with history.go, gap.go and proof.go
//	snapshot.go  one list that many callers share, as snapshots.go arranges
//	answer.go    one caller's place in those, to which sender.go gives turns as the link allows, and which gzip.go may compress
//	change.go    word of a change to an object whose watch has yet to be accepted
//	replay.go    how to ask about a resumed watch without making an apiserver look through its history
package served

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/linkqueue"
	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/gateway/watchstream"
)

var mediaTypes = [...]string{watchstream.JSON: "application/json", watchstream.Protobuf: "application/vnd.kubernetes.protobuf"}

// Options configures a Server.
type Options struct {
	APIServers *upstream.Set
	Room       *room.Room
	Link       *linkqueue.Link
	// Bytes is the most that all feeds' logs may hold together. The snapshots may hold as much again.
	Bytes int64
	Log   *slog.Logger
}

// A Server has the feeds that are in use. It is safe for concurrent use.
type Server struct {
	Options
	ctx        context.Context
	sender     *sender
	healthiest func() []apiserver

	logBytes, snapshotBytes atomic.Int64

	watches, lists, slow atomic.Int64 // see Stats

	mu    sync.Mutex
	feeds map[feedKey]*Feed
}

type feedKey struct {
	selection
	encoding watchstream.Encoding
}

// Start returns a server that runs until ctx ends.
func Start(ctx context.Context, o Options) *Server {
	s := &Server{Options: o, ctx: ctx, sender: startSender(ctx, o.Link), feeds: map[feedKey]*Feed{}}
	s.healthiest = func() []apiserver { return healthiest(o.APIServers) }
	return s
}

// Feed returns the feed for a read that an apiserver has accepted, and starts it if need be.
func (s *Server) Feed(read Read, encoding watchstream.Encoding) *Feed {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := feedKey{read.selection, encoding}
	if s.feeds[key] == nil {
		s.feeds[key] = startFeed(s, key)
	}
	s.feeds[key].wantedAt = time.Now()
	return s.feeds[key]
}

// retireIfUnwanted forgets a feed without readers, unless somebody has lately asked for it.
func (s *Server) retireIfUnwanted(f *Feed) (retired bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(f.wantedAt) < historyAge {
		return false
	}
	delete(s.feeds, f.feedKey)
	return true
}

// countSnapshot adds memory for a snapshot, unless that would be too much, or takes some away.
func (s *Server) countSnapshot(bytes int64) (fits bool) {
	if s.snapshotBytes.Add(bytes) > s.Bytes && bytes > 0 {
		s.snapshotBytes.Add(-bytes)
		return false
	}
	s.Room.Count(bytes)
	return true
}

// Stats describes a server at one moment.
type Stats struct {
	// Feeds are those that follow an apiserver, and the rest are wanted and do not. ForbiddenFeeds lack a role, and BrokenFeeds have some other trouble.
	Feeds, ForbiddenFeeds, BrokenFeeds int
	// Watches are open.
	Watches int64
	// Lists counts those that were answered from a snapshot, with the watches that began with one. SlowWatches counts those that were ended for falling behind.
	Lists, SlowWatches int64
}

// Stats describes the server.
func (s *Server) Stats() Stats {
	stats := Stats{Watches: s.watches.Load(), Lists: s.lists.Load(), SlowWatches: s.slow.Load()}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.feeds {
		switch {
		case f.isOpen() && !f.isBehind():
			stats.Feeds++
		case f.forbidden.Load():
			stats.ForbiddenFeeds++
		default:
			stats.BrokenFeeds++
		}
	}
	return stats
}
