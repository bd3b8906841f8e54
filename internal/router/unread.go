package router

import (
	"maps"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// Replies that have not moved for unreadFor are dropped, if they hold mostUnreadBytes that another reader wants.
	unreadFor       = time.Second
	unreadLookEvery = unreadFor / 4
	mostUnreadBytes = listBytes / 8
	// Their reader's lists are then refused for this long, or those that it has queued would take their place.
	deafFor = 5 * time.Second
)

// A reader is a connection. A stream can stall by itself, so each flow of a connection's streams is a reader too.
type reader struct {
	conn uint64
	flow admission.Flow
}

// readers keeps a client that reads nothing from holding a shard's list memory against the others.
type readers struct {
	mu      sync.Mutex
	active  map[reader]int // reads that are waiting for memory, or being built
	asked   map[reader]bool
	deaf    map[reader]time.Time // until when
	replies map[*unreadReply]struct{}
	looking bool
}

type unreadReply struct {
	reader
	backlog rpc.Backlog
	bytes   int

	progress rpc.Progress // when last looked at
	movedAt  time.Time
}

func newReaders() *readers {
	return &readers{active: map[reader]int{}, asked: map[reader]bool{}, deaf: map[reader]time.Time{}, replies: map[*unreadReply]struct{}{}}
}

// begin counts a read until end.
func (rs *readers) begin(r reader) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.active[r]++; rs.looking {
		rs.asked[r] = true
	}
}

func (rs *readers) end(r reader) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.active[r]--; rs.active[r] == 0 {
		delete(rs.active, r)
	}
}

// check refuses a reader whose replies were lately dropped.
func (rs *readers) check(r reader) error {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if wait := time.Until(rs.deaf[r]); wait > 0 {
		return outcome{shardapi.Refused, wait}
	}
	return nil
}

// sending watches a reply until sent is called.
func (rs *readers) sending(r reader, backlog rpc.Backlog, bytes int) (sent func()) {
	reply := &unreadReply{reader: r, backlog: backlog, bytes: bytes, movedAt: time.Now()}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.replies[reply] = struct{}{}; !rs.looking {
		rs.looking = true
		time.AfterFunc(unreadLookEvery, rs.look)
	}
	return func() {
		rs.mu.Lock()
		defer rs.mu.Unlock()
		delete(rs.replies, reply)
	}
}

// look holds no lock of its own while it uses a connection, which may call sent.
func (rs *readers) look() {
	rs.mu.Lock()
	replies := maps.Clone(rs.replies)
	rs.mu.Unlock()

	now, stalled, stalledBytes := time.Now(), map[reader][]rpc.Backlog{}, 0
	for reply := range replies {
		if progress, none := reply.backlog.Progress(), (rpc.Progress{}); progress != reply.progress && reply.progress != none || progress == none {
			reply.progress, reply.movedAt = progress, now
		} else if reply.progress = progress; now.Sub(reply.movedAt) >= unreadFor {
			stalled[reply.reader], stalledBytes = append(stalled[reply.reader], reply.backlog), stalledBytes+reply.bytes
		}
	}
	if rs.judge(now, stalled, stalledBytes) {
		for _, backlogs := range stalled {
			for _, b := range backlogs {
				b.Drop()
			}
		}
	}
}

// judge reports whether the stalled replies are to be dropped, and arranges the next look.
func (rs *readers) judge(now time.Time, stalled map[reader][]rpc.Backlog, stalledBytes int) (drop bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for r := range rs.active {
		rs.asked[r] = true
	}
	for r := range rs.asked {
		drop = drop || stalled[r] == nil && stalledBytes >= mostUnreadBytes
	}
	clear(rs.asked)
	maps.DeleteFunc(rs.deaf, func(_ reader, until time.Time) bool { return now.After(until) })
	if drop {
		for r := range stalled {
			rs.deaf[r] = now.Add(deafFor)
		}
	}
	if rs.looking = len(rs.replies) > 0; rs.looking {
		time.AfterFunc(unreadLookEvery, rs.look)
	}
	return drop
}
