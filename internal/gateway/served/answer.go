package served

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/watchlog"
)

const (
	// answerBytes covers an answer, its stream and its timers.
	answerBytes = 1280
	// A bookmark needs a feed that was current this lately, so that a pause of an apiserver or of the gateway costs none. One that is withheld is tried again as often.
	bookmarkLag = 5 * time.Second
	// A caller that takes less of a snapshot in bookmarkEvery is cut off, since it keeps all of that in memory.
	leastProgress = 256 << 10
)

// A Caller is a request that an apiserver has accepted.
type Caller struct {
	Read    Read
	Stream  *h2.Stream
	Account uint64
	Began   time.Time
	// Track is called once a watch is served, with a function that ends it. done is called when it is over.
	Track func(end func()) (done func())
}

// What an answer has been told since its last turn.
const (
	tick      uint32 = 1 << iota // its timer has run out
	mustEnd                      // it is to end cleanly
	gone                         // its caller has left
	streamEnd                    // its stream holds nothing any more
)

// An Answer is the rest of one served list or watch. It has no goroutine, and copies nothing.
// Its exported methods only note what has happened and ask for a turn, so anybody may call them under any lock.
type Answer struct {
	feed       *Feed
	stream     *h2.Stream
	news       atomic.Uint32
	queued     atomic.Bool
	nextQueued *Answer         // the sender's
	cursor     watchlog.Cursor // of a watch. The feed's lock guards it

	mu               sync.Mutex // held in a turn
	account          uint64
	began, deadline  time.Time
	timer            *time.Timer
	done             func()
	snapshot         *Snapshot // while rest is a part of that
	rest             []byte    // of what is being sent
	restAtTick       int
	tailBytes        int64 // the room for the end of the last frame
	watch, bookmarks bool
	gzipped          bool // each of a watch's frames
	inLog            bool // rest is of the cursor's next frame
	midFrame         bool
	bookmarkDue      bool
	ending, finished bool
}

// Continue takes over a watch whose caller has had the answer's head, and every event up to a version.
// It reports false, and changes nothing, if the feed cannot go on from there just now.
func (f *Feed) Continue(c Caller, after uint64) bool {
	return f.serve(c, after, nil, nil)
}

// Resume is Continue for a watch that has had nothing yet. It sends the head with which the apiserver has accepted it.
func (f *Feed) Resume(c Caller, head []h2.Field) bool {
	contentEncoding := ""
	if c.Read.gzip {
		contentEncoding = "gzip"
	}
	if !f.serve(c, c.Read.Version, headWithEncoding(head, contentEncoding), nil) {
		return false
	}
	c.Stream.Flush()
	return true
}

// headWithEncoding returns a copy of an apiserver's head, for a body of the gateway's.
func headWithEncoding(head []h2.Field, contentEncoding string) []h2.Field {
	head = slices.DeleteFunc(slices.Clone(head), func(field h2.Field) bool { return field.Name == "content-length" || field.Name == "content-encoding" })
	if contentEncoding != "" {
		head = append(head, h2.Field{Name: "content-encoding", Value: contentEncoding}, h2.Field{Name: "vary", Value: "Accept-Encoding"})
	}
	return head
}

// Begin answers a read with a snapshot, under the head with which the apiserver has accepted it. If it reports false, nothing was sent.
func (f *Feed) Begin(c Caller, head []h2.Field, snapshot *Snapshot) bool {
	head = headWithEncoding(head, snapshot.contentEncoding)
	// An apiserver refuses a list from the future before its head, but a watch only after.
	if c.Read.Watch && snapshot.version < c.Read.Version || !f.serve(c, snapshot.version, head, snapshot) {
		snapshot.release()
		return false
	}
	f.server.lists.Add(1)
	return true
}

func (f *Feed) serve(c Caller, after uint64, head []h2.Field, snapshot *Snapshot) bool {
	timeout := c.Read.timeout
	if timeout == 0 {
		timeout = longestWatch/2 + rand.N(longestWatch/2)
	}
	a := &Answer{feed: f, stream: c.Stream, account: c.Account, began: c.Began, deadline: c.Began.Add(timeout), watch: c.Read.Watch, bookmarks: c.Read.bookmarks}
	a.gzipped = h2.Value(head, "content-encoding") == "gzip"
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.attach(c.Read.object, after) {
		a.finished = true // since the log may have woken it
		return false
	}
	if snapshot != nil {
		a.snapshot, a.rest = snapshot, snapshot.bodyFor(c.Read)
		a.restAtTick = len(a.rest)
	}
	if head != nil {
		a.stream.Begin(http.StatusOK, head, false)
	}
	if a.watch {
		a.done = c.Track(a.End)
		f.server.watches.Add(1)
	}
	a.timer = time.AfterFunc(a.untilTick(), func() { a.tell(tick) })
	a.Wake()
	return true
}

// attach takes room, a place in the log and the stream, or none of them.
func (a *Answer) attach(object string, after uint64) bool {
	room := a.feed.server.Room
	if !room.Take(a.claim()) {
		return false
	}
	joined := !a.watch || a.feed.join(a, object, after)
	if joined && a.stream.Hand(a) {
		return true
	}
	if joined {
		a.leaveLog()
	}
	room.Give(a.claim())
	return false
}

func (a *Answer) claim() room.Claim {
	if a.watch {
		return room.Claim{Account: a.account, Use: room.Watch, Bytes: answerBytes}
	}
	return room.Claim{Account: a.account, Use: room.WaitingList, Bytes: answerBytes}
}

func (a *Answer) tailClaim() room.Claim {
	return room.Claim{Account: a.account, Use: room.UnreadWatch, Bytes: a.tailBytes}
}

func (a *Answer) untilTick() time.Duration {
	if a.watch && !a.ending {
		return min(untilBookmark(time.Since(processBegan), a.account), time.Until(a.deadline))
	}
	return bookmarkEvery
}

func (a *Answer) leaveLog() {
	if a.watch {
		a.feed.mu.Lock()
		defer a.feed.mu.Unlock()
		a.cursor.Leave()
	}
}

func (a *Answer) tell(news uint32) {
	a.news.Or(news)
	a.Wake()
}

// Wake is watchlog.Reader's.
func (a *Answer) Wake() { a.feed.server.sender.push(a) }

// End ends a watch cleanly, so that its caller resumes it.
func (a *Answer) End() { a.tell(mustEnd) }

// Arrived is h2.Taker's, and is never called.
func (a *Answer) Arrived(*h2.Stream, []byte) {}

// Sent is h2.Taker's.
func (a *Answer) Sent(int) { a.Wake() }

// Gone is h2.Taker's.
func (a *Answer) Gone() { a.tell(gone) }

// Released is h2.Taker's.
func (a *Answer) Released() { a.tell(streamEnd) }

// turn acts on the news, and sends what the caller is ready for.
func (a *Answer) turn() (sent int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	news := a.news.Swap(0)
	switch {
	case news&streamEnd != 0:
		a.release()
	case a.finished:
	case news&gone != 0:
		a.abort()
	default:
		if news&(tick|mustEnd) != 0 {
			a.ending = a.ending || a.watch && (news&mustEnd != 0 || !time.Now().Before(a.deadline))
			a.bookmarkDue = a.bookmarks
			a.timer.Reset(a.untilTick())
		}
		sent = a.send()
		if news&tick != 0 && a.snapshotIsSlow() && sent == 0 { // so it is the caller that is slow, and not the gateway's link
			a.abort()
		}
	}
	return sent
}

func (a *Answer) abort() {
	a.finish()
	a.stream.Abort()
}

func (a *Answer) snapshotIsSlow() bool {
	progress := a.restAtTick - len(a.rest)
	a.restAtTick = len(a.rest)
	return a.snapshot != nil && progress < leastProgress && time.Since(a.began) >= bookmarkEvery
}

// send returns the bytes that it has put on the link. A bookmark alone waits for its caller's others, and does not count.
func (a *Answer) send() (sent int) {
	onlyBookmark := true
	for len(a.rest) > 0 || a.takeNext() {
		if sent == turnBytes {
			a.Wake()
			break
		}
		onlyBookmark = onlyBookmark && !a.inLog && a.snapshot == nil
		offered := min(len(a.rest), turnBytes-sent)
		taken := a.stream.Offer(a.rest[:offered])
		a.rest, sent, a.midFrame = a.rest[taken:], sent+taken, a.midFrame || taken > 0
		if taken < offered {
			a.endIfStuck()
			break
		}
	}
	switch {
	case a.finished:
	case sent > 0 && onlyBookmark:
		a.stream.FlushSoon()
		return 0
	default:
		a.stream.Flush()
	}
	return sent
}

// takeNext finds what follows the part that has been sent, and ends the answer if that is nothing ever again.
func (a *Answer) takeNext() (found bool) {
	a.snapshot.release()
	a.snapshot, a.rest, a.midFrame = nil, nil, false
	if !a.watch {
		a.finish()
		a.stream.Write(nil, true)
		return false
	}
	frame, lost, reached := a.advance()
	switch {
	case lost, a.ending && frame != nil:
		a.endWatch(lost)
	case frame != nil:
		a.rest, a.inLog = frame, true
		if a.feed.large {
			a.rest = oneForm(frame, a.gzipped)
		}
	case a.bookmarkDue && a.feed.isCurrent(bookmarkLag):
		a.rest, a.bookmarkDue = a.feed.bookmark(reached), false
		if a.gzipped {
			a.rest = forOne.appendMember(nil, a.rest)
		}
	case a.ending:
		a.endWatch(false)
	case a.bookmarkDue:
		a.timer.Reset(min(bookmarkLag, a.untilTick()))
	}
	return a.rest != nil
}

// advance passes the frame that has been sent, and looks at the next.
func (a *Answer) advance() (frame []byte, lost bool, reached uint64) {
	a.feed.mu.Lock()
	defer a.feed.mu.Unlock()
	if a.inLog {
		a.inLog = false
		a.cursor.Step()
	}
	frame, lost = a.cursor.Peek()
	return frame, lost, a.cursor.Reached()
}

// endIfStuck is for a watch whose caller takes nothing just now. That goes on waiting unless it is to end, or the log has dropped its frame.
func (a *Answer) endIfStuck() {
	if a.snapshot != nil {
		return
	}
	a.feed.mu.Lock()
	_, lost := a.cursor.Peek()
	a.feed.mu.Unlock()
	if lost || a.ending {
		a.endWatch(lost)
	}
}

// endWatch ends the stream cleanly. It completes the frame that it has begun if there is room, since clients before 1.33 list again after half an event.
func (a *Answer) endWatch(lost bool) {
	a.feed.mu.Lock()
	if lost && !a.cursor.Dismissed() {
		a.feed.server.slow.Add(1)
	}
	a.feed.mu.Unlock()
	var tail []byte
	if a.midFrame {
		tail, a.tailBytes = a.rest, int64(len(a.rest))
		if !a.feed.server.Room.Take(a.tailClaim()) {
			tail, a.tailBytes = nil, 0
		}
	}
	a.finish()
	earliest := a.began.Add(min(apicall.ShortestWatch, a.deadline.Sub(a.began)))
	if time.Now().Before(earliest) {
		time.AfterFunc(time.Until(earliest), func() { a.stream.Write(tail, true) })
	} else {
		a.stream.Write(tail, true)
	}
}

// finish lets go of all that is shared. The stream must then be finished.
func (a *Answer) finish() {
	a.finished = true
	a.timer.Stop()
	a.snapshot.release()
	a.snapshot, a.rest = nil, nil
	a.leaveLog()
}

func (a *Answer) release() {
	server := a.feed.server
	server.Room.Give(a.claim())
	if a.tailBytes > 0 {
		server.Room.Give(a.tailClaim())
	}
	if a.watch {
		server.watches.Add(-1)
		a.done()
	}
}
