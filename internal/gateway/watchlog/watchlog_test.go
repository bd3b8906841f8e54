package watchlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"
)

// A model keeps every event, and checks a log's readers against them.
type model struct {
	t      *testing.T
	dice   *rand.Rand
	log    *Log
	byName bool
	limits Limits
	now    time.Time
	// events has those from before the log began too.
	events  []event
	version uint64
	readers []*reader
	counts  map[string]int
}

type event struct {
	name    string
	version uint64
	frame   string
}

type reader struct {
	Cursor
	name  string
	after uint64
	had   uint64 // the version of its last event
	woken bool   // since it last found nothing
}

func (r *reader) Wake() { r.woken = true }

// owed returns the events from the next that a reader must get.
func (m *model) owed(r *reader) []event {
	rest := m.events[sort.Search(len(m.events), func(i int) bool { return m.events[i].version > r.had }):]
	for len(rest) > 0 && m.byName && rest[0].name != r.name {
		rest = rest[1:]
	}
	return rest
}

func (m *model) name() string { return fmt.Sprint("object-", m.dice.IntN(5)) }

func (m *model) write() event {
	m.version += 1 + m.dice.Uint64N(3)
	e := event{m.name(), m.version, fmt.Sprint(len(m.events), strings.Repeat("x", m.dice.IntN(900)))}
	m.events = append(m.events, e)
	return e
}

func (m *model) append() {
	e := m.write()
	lent := []byte(e.frame)
	if !m.log.Append(m.now, e.name, e.version, lent) {
		m.t.Fatalf("event %d is refused", e.version)
	}
	clear(lent)
	if m.log.Append(m.now, e.name, e.version-1, lent) {
		m.t.Fatal("an event that goes back is taken")
	}
}

func (m *model) trim() {
	m.now = m.now.Add(time.Duration(m.dice.IntN(4)) * time.Second)
	m.log.Trim(m.now, m.limits)
	const largestEvent = 1200
	if m.log.Bytes() > m.limits.Bytes+largestEvent {
		m.t.Fatalf("the log holds %d bytes, with a limit of %d", m.log.Bytes(), m.limits.Bytes)
	}
}

// join picks a version behind the log's, at it, or ahead of it.
func (m *model) join() {
	r := &reader{name: m.name(), after: max(m.version+5, 40) - m.dice.Uint64N(40), woken: true}
	r.had = r.after
	switch {
	case m.log.Join(&r.Cursor, r, r.name, r.after):
		m.readers = append(m.readers, r)
		m.counts["joins"]++
	case r.after >= m.log.Version():
		m.t.Fatalf("a reader cannot join at %d, though the log is at %d", r.after, m.log.Version())
	default:
		m.counts["refusals"]++
	}
}

func (m *model) leave(r *reader) {
	r.Leave()
	m.readers = slices.DeleteFunc(m.readers, func(o *reader) bool { return o == r })
	watched := slices.ContainsFunc(m.readers, func(o *reader) bool { return o.name == r.name })
	if kept := m.log.topics[r.name]; m.byName && !watched && kept != nil && len(kept.frames) > 0 {
		m.t.Fatalf("the log keeps %s, which nobody watches", r.name)
	}
}

func (m *model) read(r *reader) {
	frame, lost := r.Peek()
	owed := m.owed(r)
	if (lost || frame != nil) && !r.woken {
		m.t.Fatal("a reader has news, and was not woken")
	}
	switch {
	case lost && len(owed) == 0 && r.log == m.log:
		m.t.Fatal("a reader that has had every event has lost its place")
	case lost:
		m.counts["losses"]++
		m.leave(r)
	case frame != nil && (len(owed) == 0 || owed[0].frame != string(frame)):
		m.t.Fatalf("a reader after %d gets %.10q, and is owed %.10v", r.after, frame, owed)
	case frame != nil:
		r.Step()
		r.had = owed[0].version
		m.counts["frames"]++
	case len(owed) > 0:
		m.t.Fatalf("a reader gets nothing, and is owed event %d", owed[0].version)
	case r.Reached() < r.after || r.Reached() > max(r.after, m.version):
		m.t.Fatalf("a reader after %d has reached %d, in a store at %d", r.after, r.Reached(), m.version)
	default:
		r.woken = false
	}
}

// loseFeed misses some events, and begins a new log after them.
func (m *model) loseFeed() {
	m.log.Close()
	for range m.dice.IntN(4) {
		m.write()
	}
	m.log = New(m.version, m.byName)
	for len(m.readers) > 0 {
		r := m.readers[0]
		_, lost := r.Peek()
		if !lost || !r.woken {
			m.t.Fatal("a reader of a closed log is not told")
		}
		m.read(r)
	}
}

// skip misses some events, and tells the log which objects have had none.
func (m *model) skip() {
	for range m.dice.IntN(4) {
		m.write()
	}
	m.log.Skip(m.version, func(name string, since uint64) bool {
		return !slices.ContainsFunc(m.events, func(e event) bool { return e.version > since && (e.name == name || !m.byName) })
	})
}

func (m *model) step() {
	switch roll := m.dice.IntN(1000); {
	case roll < 200:
		m.append()
	case roll < 300:
		m.trim()
	case roll < 330:
		m.version += m.dice.Uint64N(5)
		m.log.Advance(m.version)
	case roll < 333:
		m.loseFeed()
	case roll < 338:
		m.skip()
	case roll < 400 || len(m.readers) == 0:
		m.join()
	case roll < 430:
		m.leave(m.readers[m.dice.IntN(len(m.readers))])
	default: // the later readers are slow
		m.read(m.readers[m.dice.IntN(1+m.dice.IntN(len(m.readers)))])
	}
}

func TestReadersGetEveryEventInOrderOrLoseTheirPlace(t *testing.T) {
	for _, byName := range []bool{false, true} {
		counts := map[string]int{}
		for seed := range uint64(100) {
			dice := rand.New(rand.NewPCG(seed, 0))
			m := &model{t: t, dice: dice, log: New(0, byName), byName: byName, counts: counts}
			m.limits = Limits{Bytes: 500 + dice.Int64N(30000), FrameAge: time.Duration(5+dice.IntN(30)) * time.Second, ChangeAge: time.Minute}
			for range 1500 {
				m.step()
			}
			for len(m.readers) > 0 {
				m.leave(m.readers[0])
			}
			m.log.Trim(m.now.Add(time.Hour), m.limits)
			if m.log.Bytes() != 0 || m.log.Readers() != 0 || len(m.log.topics) != 0 {
				t.Fatalf("seed %d leaves %d bytes, %d readers and %d topics", seed, m.log.Bytes(), m.log.Readers(), len(m.log.topics))
			}
		}
		for _, what := range []string{"joins", "refusals", "frames", "losses"} {
			if counts[what] < 100 {
				t.Errorf("by name %v: the runs have only %d %s", byName, counts[what], what)
			}
		}
	}
}

func TestEventsOfOneVersionAreAllRead(t *testing.T) {
	log, r := New(1, false), new(reader)
	log.Join(&r.Cursor, r, "", 1)
	for _, name := range []string{"a", "b"} {
		log.Append(time.Time{}, name, 2, []byte(name))
		frame, _ := r.Peek()
		r.Step()
		if string(frame) != name {
			t.Errorf("the reader gets %q, not %q", frame, name)
		}
	}
}

func TestAChangeToOneObjectKeepsNoOtherFromJoining(t *testing.T) {
	log, r := New(10, true), new(reader)
	log.Append(time.Time{}, "changed", 20, []byte("secret"))
	if log.Join(&r.Cursor, r, "changed", 15) || log.Join(&r.Cursor, r, "other", 9) {
		t.Error("a reader has joined from before what the log can give")
	}
	if !log.Join(&r.Cursor, r, "other", 15) || !log.Join(new(Cursor), r, "changed", 20) {
		t.Error("a reader that has missed nothing cannot join")
	}
}
