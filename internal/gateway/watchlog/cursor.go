package watchlog

// A Reader owns a Cursor.
type Reader interface {
	// Wake says that Peek may have something new. It must not use the log.
	Wake()
}

// A Cursor is a reader's place in a Log. It is used under whatever guards that.
type Cursor struct {
	log    *Log
	topic  *topic
	reader Reader
	after  uint64 // the version at which it has joined
	next   int    // the number of its next frame
	index  int    // among the topic's cursors

	dismissed bool
}

func (c *Cursor) dismiss() {
	c.dismissed = true
	c.reader.Wake()
}

// Dismissed reports whether the reader has lost its place by no fault of its own.
func (c *Cursor) Dismissed() bool { return c.dismissed }

// Peek returns the next frame, or nil if the reader has had all. If lost, an event that the reader needs is gone, and it must leave.
func (c *Cursor) Peek() (data []byte, lost bool) {
	t := c.topic
	if c.dismissed || c.next < t.first && t.floor > c.after {
		return nil, true
	}
	// A reader that has joined ahead of the log passes over what it has had elsewhere.
	for c.next = max(c.next, t.first); c.next < t.first+len(t.frames); c.next++ {
		next := t.frames[c.next-t.first]
		if next.version > c.after {
			return next.data, false
		}
	}
	return nil, false
}

// Step passes the frame that Peek has returned.
func (c *Cursor) Step() { c.next++ }

// Reached returns a version up to which the reader has had every event. It means that only when Peek has just found nothing to send.
func (c *Cursor) Reached() uint64 { return max(c.after, c.log.version) }

// Leave ends the cursor. If it was the last reader of an object, that object's frames are dropped.
func (c *Cursor) Leave() {
	l, t := c.log, c.topic
	last := len(t.cursors) - 1
	t.cursors[c.index], t.cursors[last].index = t.cursors[last], c.index
	t.cursors[last] = nil
	t.cursors = t.cursors[:last]
	l.readers--
	for l.byName && last == 0 && len(t.frames) > 0 {
		l.dropFirstFrame(t)
	}
	l.forgetIfUnused(t)
	*c = Cursor{}
}
