// Package watchlog keeps the recent events of one upstream watch, once each, and the places that its readers have reached.
//
// It has no lock, clock or I/O. A reader gets every event after the version at which it has joined, in order, or is told that it has lost its place.
package watchlog

import (
	"sort"
	"time"
)

// changeBytes is about what the log holds for an event, beside its frame and its name.
const changeBytes = 200

// A Log is not safe for concurrent use.
type Log struct {
	byName bool
	// The log knows of every event after floor, up to version.
	floor, version uint64
	topics         map[string]*topic
	changes        []change // oldest first
	frameless      int      // how many of the first changes no longer have frames
	bytes          int64
	readers        int
	// While the log gathers, it wakes its readers only for each gatherBytes of frames. It has gathered so many since it last did.
	gatherBytes, gathered int
}

// A topic is the events that one reader gets: those of one object in a log by name, and otherwise all.
type topic struct {
	name    string
	floor   uint64 // the version of the last event that has no frame
	frames  []frame
	first   int // the number of frames[0], among all that the topic has had
	changes int // of the log's
	cursors []*Cursor
}

type frame struct {
	version uint64
	data    []byte
}

type change struct {
	topic   *topic
	version uint64
	at      time.Time
	number  int // of its frame in the topic
}

// New returns a log of the events after a version. In one that is byName, each reader follows a single object, and no frame is kept of an object that has no reader.
func New(after uint64, byName bool) *Log {
	return &Log{byName: byName, floor: after, version: after, topics: map[string]*topic{}}
}

// Version returns how far the log has come.
func (l *Log) Version() uint64 { return l.version }

// Floor returns the oldest version at which a reader may join.
func (l *Log) Floor() uint64 { return l.floor }

// Bytes returns about how much memory the log holds, without its readers.
func (l *Log) Bytes() int64 { return l.bytes }

// Readers returns how many cursors have joined, and not left.
func (l *Log) Readers() int { return l.readers }

// Advance says that no event up to a version is still to come.
func (l *Log) Advance(version uint64) { l.version = max(l.version, version) }

// Append adds an event, and wakes its readers, unless the log gathers. It copies the frame if it keeps it. It reports false, and adds nothing, if the event is older than the log's version.
func (l *Log) Append(now time.Time, name string, version uint64, data []byte) bool {
	if version < l.version {
		return false
	}
	t := l.topicOf(name)
	l.version = version
	l.changes = append(l.changes, change{t, version, now, t.first + len(t.frames)})
	l.bytes += int64(changeBytes + len(t.name))
	t.changes++
	if l.byName && len(t.cursors) == 0 {
		t.floor = version
		t.first++
		return true
	}
	t.frames = append(t.frames, frame{version, append([]byte(nil), data...)})
	l.bytes += int64(len(data))
	l.gathered += len(data)
	if l.gathered >= l.gatherBytes {
		l.wake(t)
	}
	return true
}

func (l *Log) wake(t *topic) {
	l.gathered = 0
	for _, c := range t.cursors {
		c.reader.Wake()
	}
}

// Gather has Append wake nobody until so many bytes of frames have come together, or Release is called. The log must not be byName.
func (l *Log) Gather(bytes int) { l.gatherBytes = bytes }

// Release ends Gather. It reports whether it has had to wake the readers.
func (l *Log) Release() (woke bool) {
	l.gatherBytes = 0
	t := l.topics[""]
	if l.gathered == 0 || t == nil {
		return false
	}
	l.wake(t)
	return true
}

func (l *Log) topicName(object string) string {
	if l.byName {
		return object
	}
	return ""
}

func (l *Log) topicOf(object string) *topic {
	name := l.topicName(object)
	t := l.topics[name]
	if t == nil {
		t = &topic{name: name}
		l.topics[name] = t
	}
	return t
}

func (l *Log) forgetIfUnused(t *topic) {
	if t.changes == 0 && len(t.cursors) == 0 {
		delete(l.topics, t.name)
	}
}

// Limits say how much a log may keep.
type Limits struct {
	// Bytes may be passed by the newest event alone.
	Bytes int64
	// For FrameAge an event can be sent. For ChangeAge the log knows which object it has changed, so that readers of the others can join from before it.
	FrameAge, ChangeAge time.Duration
}

// Trim drops the oldest frames, and then the oldest changes, until the log is within its limits. It wakes the readers that thereby lose their places.
func (l *Log) Trim(now time.Time, limits Limits) {
	isExcess := func(i int, age time.Duration) bool {
		return now.Sub(l.changes[i].at) > age || l.bytes > limits.Bytes && i < len(l.changes)-1
	}
	// Frames get the larger part, but many small changes must not leave them none.
	for len(l.changes) > 1 && int64(len(l.changes))*changeBytes > limits.Bytes/2 {
		l.dropOldestChange()
	}
	for l.frameless < len(l.changes) && isExcess(l.frameless, limits.FrameAge) {
		l.dropOldestFrame()
	}
	for len(l.changes) > 0 && isExcess(0, limits.ChangeAge) {
		l.dropOldestChange()
	}
}

func (l *Log) dropOldestFrame() {
	oldest := l.changes[l.frameless]
	l.frameless++
	t := oldest.topic
	if oldest.number < t.first {
		return
	}
	l.dropFirstFrame(t)
	for _, c := range t.cursors {
		if c.next == oldest.number {
			c.reader.Wake()
		}
	}
}

func (l *Log) dropFirstFrame(t *topic) {
	l.bytes -= int64(len(t.frames[0].data))
	t.floor, t.frames[0] = t.frames[0].version, frame{}
	t.frames = t.frames[1:]
	t.first++
}

func (l *Log) dropOldestChange() {
	if l.frameless == 0 {
		l.dropOldestFrame()
	}
	oldest := l.changes[0]
	l.changes[0] = change{}
	l.changes = l.changes[1:]
	l.frameless--
	l.floor = max(l.floor, oldest.version)
	l.bytes -= int64(changeBytes + len(oldest.topic.name))
	oldest.topic.changes--
	l.forgetIfUnused(oldest.topic)
}

// Skip takes the log to a version without the events on the way. A reader keeps its place if its object is
// unchanged from the given version up to there, or if it has joined past there. Any other is woken, and has lost it.
func (l *Log) Skip(to uint64, unchanged func(name string, since uint64) bool) {
	for _, t := range l.topics {
		for _, c := range t.cursors {
			if c.after < to && !unchanged(t.name, c.Reached()) {
				c.dismiss()
			}
		}
	}
	l.floor, l.version = to, to
}

// Dismiss wakes all readers, which have lost their places.
func (l *Log) Dismiss() {
	for _, t := range l.topics {
		for _, c := range t.cursors {
			c.dismiss()
		}
	}
}

// Close drops all that the log holds. It dismisses the readers, which may then only leave. The log takes no more events or readers.
func (l *Log) Close() {
	l.Dismiss()
	for _, t := range l.topics {
		t.frames = nil
	}
	l.topics, l.changes, l.frameless, l.bytes = nil, nil, 0, 0
}

// ChangesAfter counts those of all objects that the log knows of.
func (l *Log) ChangesAfter(version uint64) int {
	return len(l.changes) - sort.Search(len(l.changes), func(i int) bool { return l.changes[i].version > version })
}

// CanJoin reports whether the log can give a reader every event after a version.
func (l *Log) CanJoin(name string, after uint64) bool {
	t := l.topics[l.topicName(name)]
	return after >= l.floor && (t == nil || after >= t.floor)
}

// Join places a new cursor after a version, which may be ahead of the log's. It reports false unless CanJoin.
func (l *Log) Join(c *Cursor, reader Reader, name string, after uint64) bool {
	if !l.CanJoin(name, after) {
		return false
	}
	t := l.topicOf(name)
	seen := sort.Search(len(t.frames), func(i int) bool { return t.frames[i].version > after })
	*c = Cursor{log: l, topic: t, reader: reader, after: after, next: t.first + seen, index: len(t.cursors)}
	t.cursors = append(t.cursors, c)
	l.readers++
	return true
}
