package fleet

import (
	"fmt"
	"strconv"
	"sync"
	"time"
)

// A mirror is the store of one of a node's reflectors. It checks all that it is given, and keeps only a Stamp of each object.
// It is safe for concurrent use.
type mirror struct {
	selection
	node  string
	notes *notebook
	// These may be nil. They are called with no lock held.
	see      func(object)
	gone     func(ObjectName)
	replaced func()

	mu         sync.Mutex
	stamps     map[ObjectName]Stamp // nil until the first list
	version    int64                // of the last list, change or bookmark
	bookmarked time.Time
	faulted    bool // lacks has reported a wrong answer
}

func (m *mirror) wrong(format string, args ...any) {
	m.notes.wrong("the watch of %v on %s %s", m.selection, m.node, fmt.Sprintf(format, args...))
}

func (m *mirror) checkSelected(s Summary) {
	if !m.covers(s) {
		m.wrong("brought %v, which it does not select", s.ObjectName)
	}
}

// change enters what a watch says of an object: whether it existed before, and whether it does now.
func (m *mirror) change(o object, existed, exists bool) {
	s := summarize(o)
	m.checkSelected(s)
	m.mu.Lock()
	before, known := m.stamps[s.ObjectName]
	switch {
	case s.Revision <= m.version:
		m.wrong("brought version %d of %v after version %d", s.Revision, s.ObjectName, m.version)
	case known != existed, known && s.Sequence > before.Sequence+1:
		m.wrong("skipped a change of %v before version %d", s.ObjectName, s.Revision)
	}
	m.version = s.Revision
	if exists {
		m.stamps[s.ObjectName] = s.Stamp
	} else {
		delete(m.stamps, s.ObjectName)
	}
	m.mu.Unlock()
	if exists && m.see != nil {
		m.see(o)
	} else if !exists && m.gone != nil {
		m.gone(s.ObjectName)
	}
}

func (m *mirror) Add(o any) error {
	m.change(o.(object), false, true)
	return nil
}

func (m *mirror) Update(o any) error {
	m.change(o.(object), true, true)
	return nil
}

func (m *mirror) Delete(o any) error {
	m.change(o.(object), true, false)
	return nil
}

func (m *mirror) Resync() error { return nil }

func (m *mirror) Bookmark(version string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advanceLocked("a bookmark", version)
	m.bookmarked = time.Now()
	return nil
}

func (m *mirror) bookmarkedSince(t time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bookmarked.After(t)
}

func (m *mirror) advanceLocked(what, version string) {
	number, _ := strconv.ParseInt(version, 10, 64) // 0 goes back
	if number < m.version {
		m.wrong("went back from version %d to %s of version %q", m.version, what, version)
	}
	m.version = number
}

// Replace takes a list, or the first events of a watch.
func (m *mirror) Replace(objects []any, version string) error {
	stamps := make(map[ObjectName]Stamp, len(objects))
	for _, o := range objects {
		s := summarize(o.(object))
		m.checkSelected(s)
		stamps[s.ObjectName] = s.Stamp
	}
	m.mu.Lock()
	m.advanceLocked("a list", version)
	before := m.stamps
	for name, old := range before {
		now, exists := stamps[name]
		if exists && now.Revision < old.Revision {
			m.wrong("listed version %d of %v after version %d", now.Revision, name, old.Revision)
		}
		if exists {
			delete(before, name)
		}
	}
	m.stamps = stamps
	m.mu.Unlock()
	for name := range before {
		if m.gone != nil {
			m.gone(name)
		}
	}
	for _, o := range objects {
		if m.see != nil {
			m.see(o.(object))
		}
	}
	if m.replaced != nil {
		m.replaced()
	}
	return nil
}

// contents are the objects of one selection, at one version.
type contents struct {
	version int64
	stamps  map[ObjectName]Stamp
}

func (m *mirror) selectFrom(list List) *contents {
	c := &contents{list.Version, map[ObjectName]Stamp{}}
	for _, s := range list.Objects {
		if m.covers(s) {
			c.stamps[s.ObjectName] = s.Stamp
		}
	}
	return c
}

// lacks reports whether the mirror is without a change that the store had. It may have later ones.
// If a bookmark, a list or another change has taken it past the one that it lacks, that is a wrong answer.
func (m *mirror) lacks(stored *contents) (lacks bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	differs := func(known int64, format string, args ...any) {
		if lacks = true; m.version >= known && !m.faulted {
			m.faulted = true
			m.wrong("is at version %d, and %s", m.version, fmt.Sprintf(format, args...))
		}
	}
	for name, want := range stored.stamps {
		switch have, known := m.stamps[name]; {
		case have == want, have.Revision > stored.version, !known && m.version > stored.version: // it may have changed or gone since
		case have.Revision < want.Revision:
			differs(want.Revision, "never brought version %d of %v", want.Revision, name)
		default:
			differs(0, "has %v as %+v, where the store had %+v at version %d", name, have, want, stored.version)
		}
	}
	for name, have := range m.stamps {
		if _, exists := stored.stamps[name]; !exists && have.Revision <= stored.version {
			differs(stored.version, "still has %v, which was gone at version %d", name, stored.version)
		}
	}
	return lacks || m.stamps == nil
}
