package actor

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	createsAtOnce = 512
	createLimit   = time.Minute // for one object, with its retries
	createPause   = 50 * time.Millisecond
	// maxConflicts bounds the attempts at one write. kubelet gives up after as many.
	maxConflicts = 5
)

// SetOptions describes a Set.
type SetOptions struct {
	Flow     string
	Resource plan.Resource
	Kind     objects.Kind
	Size     int
	Key      func(i int) string
	Prefix   string // selects the whole set and nothing else
	// Evictable says that others may delete the objects. That is then counted, and not wrong.
	Evictable bool
	// KeysOnly leaves the values out of its watches' lists, which shortens the start.
	KeysOnly bool
	Busy     bool // as for client.Watch
	// Among, if set, is a shorter prefix for its watches to follow. They pass over the keys that are not the set's.
	Among string
	// Heard, if set, is told of each object that a watch or a list finds changed.
	Heard func(i int)
}

// A Set is a fixed number of objects that one writer changes by compare-and-swap.
// Since it is the only writer, it knows what each comparison must find.
// Its methods are safe for concurrent use.
type Set struct {
	SetOptions
	*audit
	pool    *client.Pool
	values  *objects.Maker
	objects []object
	timeout time.Duration // of a call

	getsFirst   bool   // a Status begins with a get
	fromCache   bool   // the calls are plan.Kubernetes138
	resourceKey []byte // the key that is read for the store's revision
}

type object struct {
	key  string
	busy atomic.Bool // held from the first attempt at a write to its last answer
	// revision is the latest mod_revision that an answer showed, or 0 if the key was then missing.
	revision atomic.Int64
	// deleting is the mod_revision that the latest delete expected.
	deleting atomic.Int64
	identity uint64   // guarded by busy: its objects.Stamp.Object
	sequence uint64   // guarded by busy: of the write at that revision
	doubts   []uint64 // guarded by busy: writes that timed out, which a later comparison may find

	watch *client.Watch
	seen  atomic.Int64 // the mod_revision that the watch last saw, or 0
}

// NewSet creates the objects. Every one of them must then be watched.
func NewSet(ctx context.Context, env *Env, o SetOptions) (*Set, error) {
	pool, err := env.Pool(ctx, o.Resource)
	if err != nil {
		return nil, err
	}
	s := &Set{
		SetOptions: o, audit: newAudit(env, o.Flow), pool: pool, timeout: plan.WriteTimeout + env.slack,
		values: env.maker(o.Kind), objects: make([]object, o.Size),
		getsFirst: env.Plan.Calls != plan.WritesOnly, fromCache: env.Plan.Calls == plan.Kubernetes138,
		resourceKey: []byte(env.Plan.Root + "/" + string(o.Resource)),
	}
	return s, Each(o.Size, createsAtOnce, func(i int) error {
		s.objects[i].key, s.objects[i].identity = o.Key(i), uint64(env.Plan.Client)<<56+uint64(i)+1
		return s.create(ctx, i)
	})
}

func (s *Set) create(ctx context.Context, i int) error {
	answered := make(chan client.Answer, 1)
	for began := time.Now(); ; {
		s.attempt(&change{object: i, done: func(a client.Answer) { answered <- a }})
		a := <-answered
		if a.Succeeded {
			return nil
		}
		if time.Since(began) > createLimit || !pause.For(ctx, createPause) {
			return fmt.Errorf("create %s: %s", s.objects[i].key, a.Why)
		}
	}
}

// An Edit is what a write does to an object.
type Edit int

// The edits.
const (
	Update Edit = iota
	// StaleUpdate first tries with an old revision, which must fail, as a client with a stale cache does.
	StaleUpdate
	// Replace deletes the object and creates it again.
	Replace
	// Delete leaves the object missing, until the next edit creates it.
	Delete
	// Status is an Update that begins with a get, as kubelet's does.
	Status
)

func (e Edit) deletes() bool { return e == Replace || e == Delete }

// A change is one scheduled write, through all its attempts.
type change struct {
	object    int
	edit      Edit
	due       time.Time
	conflicts int
	done      func(client.Answer)
}

// Write starts an edit of object i and records its outcome. It returns false,
// and does nothing, if the last write of that object is still in flight.
func (s *Set) Write(i int, edit Edit, due time.Time) bool {
	o := &s.objects[i]
	if !o.busy.CompareAndSwap(false, true) {
		return false
	}
	s.inFlight.Add(1)
	c := &change{object: i, edit: edit, due: due, done: func(a client.Answer) {
		o.busy.Store(false)
		s.flow.Finish(due, a.Outcome, a.Why)
		s.inFlight.Add(-1)
	}}
	if edit == Status && s.getsFirst {
		s.read(c, func() { s.attempt(c) })
	} else {
		s.attempt(c)
	}
	return true
}

// Play makes writes on a schedule. next chooses each, and is asked for another object if that one is busy.
func (s *Set) Play(ctx context.Context, env *Env, schedule Schedule, next func() (i int, edit Edit)) {
	const tries = 16
	env.Pace(ctx, schedule, s.flow, func(due time.Time) {
		i, edit := next()
		for range tries {
			if s.Write(i, edit, due) {
				return
			}
			i, _ = next()
		}
		s.flow.Finish(due, record.Unsent, "earlier writes of the objects were still in flight")
	})
}

func (s *Set) attempt(c *change) {
	o := &s.objects[c.object]
	known := o.revision.Load()
	w := client.Write{Key: []byte(o.key), Expected: known, Read: !s.fromCache || known == 0 || o.watch == nil}
	if known == 0 {
		c.edit = Update
	}
	if c.edit == StaleUpdate {
		w.Expected--
	}
	if c.edit.deletes() {
		o.deleting.Store(known)
	} else {
		w.Values, w.Stamp = s.values, s.stamp(c.object, c.due)
		w.Stamp.Object = o.identity
	}
	sequence, expected, read := w.Stamp.Sequence, w.Expected, w.Read
	s.pool.Write(&w, s.timeout, func(a client.Answer) {
		if !c.edit.deletes() {
			s.answered(sequence, a)
			if a.Outcome == record.Unknown {
				o.doubts = append(o.doubts, sequence)
			}
		}
		switch {
		case a.Outcome != record.Stored:
			c.done(a)
		case a.Succeeded:
			o.sequence = sequence
			s.succeeded(c, a, known)
		case read:
			s.learn(o, a.Found.GetModRevision(), a.Found.GetValue())
			s.conflicted(c, expected)
		default:
			s.read(c, func() { s.conflicted(c, expected) })
		}
	})
}

func (s *Set) succeeded(c *change, a client.Answer, known int64) {
	o := &s.objects[c.object]
	if c.edit == StaleUpdate {
		s.recorder.Wrong("%s: a comparison with an old revision of %s succeeded", s.Flow, o.key)
	}
	if a.Revision <= known {
		s.recorder.Wrong("%s: %s went from revision %d to %d", s.Flow, o.key, known, a.Revision)
	}
	if c.edit.deletes() {
		o.revision.Store(0)
		o.identity += uint64(s.Size)
	} else {
		o.revision.Store(a.Revision)
	}
	if c.edit == Replace {
		s.attempt(c)
	} else {
		c.done(a)
	}
}

// conflicted tries again, once the set has learnt what a failed comparison met.
func (s *Set) conflicted(c *change, expected int64) {
	if o := &s.objects[c.object]; o.revision.Load() == expected {
		s.recorder.Wrong("%s: a comparison with revision %d of %s failed, and found that revision", s.Flow, expected, o.key)
	}
	if c.edit == StaleUpdate {
		c.edit = Update
	}
	if c.conflicts++; c.conflicts == maxConflicts {
		c.done(client.Answer{Outcome: record.Unknown, Why: "too many conflicts"})
		return
	}
	s.attempt(c)
}
