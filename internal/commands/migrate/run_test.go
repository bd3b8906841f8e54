package migrate

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A memory is a side of one part, which changes only when the test says so.
type memory struct {
	mu      sync.Mutex
	kvs     map[string]keyValue
	now     int64
	deliver chan func([]keyValue, int64) error // from Follow
	mangle  bool                               // write loses each value
}

func newMemory(keys ...string) *memory {
	m := &memory{kvs: map[string]keyValue{}, now: 1, deliver: make(chan func([]keyValue, int64) error, 1)}
	for _, key := range keys {
		m.kvs[key] = keyValue{Key: []byte(key), Value: []byte(key), Version: 1}
	}
	return m
}

func (m *memory) owner([]byte) part                       { return m }
func (m *memory) bounds() [][]byte                        { return nil }
func (m *memory) Revision(context.Context) (int64, error) { return m.now, nil }
func (m *memory) String() string                          { return "memory" }

func (m *memory) list(keys shardapi.KeyRange) (kvs []keyValue) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(m.kvs)) {
		if key >= string(keys.Start) && (len(keys.End) == 0 || key < string(keys.End)) {
			kvs = append(kvs, m.kvs[key])
		}
	}
	return kvs
}

func (m *memory) count(_ context.Context, keys shardapi.KeyRange) (int64, error) {
	return int64(len(m.list(keys))), nil
}

func (m *memory) Pages(_ context.Context, keys shardapi.KeyRange, use func(shardapi.KeyRange, []keyValue) error) error {
	return use(keys, m.list(keys))
}

func (m *memory) Follow(_ context.Context, after int64, _ func(error)) livecopy.Changes {
	f := livecopy.NewFollower(after)
	m.deliver <- f.Add
	return f.Take
}

func between(from, to *memory) *transfer {
	return newTransfer(topology.Default(topology.DefaultPort), from, to, livecopy.SameInAll, io.Discard)
}

func (m *memory) Write(_ context.Context, batch []keyValue) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, kv := range batch {
		if m.mangle {
			kv.Value = nil
		}
		if m.kvs[string(kv.Key)] = kv; kv.Version == 0 {
			delete(m.kvs, string(kv.Key))
		}
	}
	return nil
}

// A script records the steps of a cutover, and runs a hook at each.
type script struct {
	steps []string
	hooks map[string]func() error
	final bool
}

func (s *script) committed() bool { return s.final }

func (*script) retire(context.Context) error          { return nil }
func (*script) check(context.Context) error           { return nil }
func (*script) dropEndedLeases(context.Context) error { return nil }

func (s *script) step(name string) error {
	if s.steps = append(s.steps, name); s.hooks[name] != nil {
		return s.hooks[name]()
	}
	return nil
}

func (s *script) fence(context.Context) error   { return s.step("fence") }
func (s *script) unfence(context.Context) error { return s.step("unfence") }
func (s *script) settle(context.Context) error  { return s.step("settle") }
func (s *script) open(context.Context) error    { return s.step("open") }

func TestTheTargetOpensOnlyWithARightCopy(t *testing.T) {
	late := []keyValue{{Key: []byte("late"), Version: 1}}
	lastWrite := func(from *memory, followed []keyValue) error {
		from.now++
		return errors.Join(from.Write(t.Context(), late), (<-from.deliver)(followed, from.now))
	}
	for name, c := range map[string]struct {
		mangle       bool
		at           string
		hook         func(from *memory) error
		steps, fails string
	}{
		"a write just before the fence": {at: "fence", hook: func(from *memory) error { return lastWrite(from, late) }, steps: "fence settle open"},
		"a target that spoils values":   {mangle: true, fails: "differs"},
		"a change that was not followed": {
			at: "fence", hook: func(from *memory) error { return lastWrite(from, nil) }, steps: "fence settle unfence", fails: "in the copy",
		},
		"a fence that leaks": {
			at: "settle", hook: func(from *memory) error {
				from.now++
				return (<-from.deliver)([]keyValue{{Key: []byte("a"), Version: 2}}, from.now)
			}, steps: "fence settle unfence", fails: "in spite of",
		},
		"a fence in doubt":    {at: "fence", hook: func(*memory) error { return io.EOF }, steps: "fence unfence", fails: "called off"},
		"an opening in doubt": {at: "open", hook: func(*memory) error { return io.EOF }, steps: "fence settle open", fails: "repeat the command"},
	} {
		t.Run(name, func(t *testing.T) {
			from, to := newMemory("a", "c", "d", "compact_rev_key"), newMemory("b", "c", "e")
			to.mangle = c.mangle
			s := &script{hooks: map[string]func() error{c.at: func() error { return c.hook(from) }}}
			err := run(t.Context(), Options{CutOver: true, Progress: io.Discard}, between(from, to), s)
			if steps := strings.Join(s.steps, " "); steps != c.steps || (err == nil) != (c.fails == "") || err != nil && !strings.Contains(err.Error(), c.fails) {
				t.Fatalf("took the steps %q, and returned %v", steps, err)
			}
			if keys := slices.Sorted(maps.Keys(to.kvs)); err == nil && !slices.Equal(keys, []string{"a", "c", "d", "late"}) {
				t.Errorf("the target has %q", keys)
			}
		})
	}
}

func TestAKeyThatIsNoObjectAndComesJustBeforeTheFenceCallsAnExportOff(t *testing.T) {
	from, o := newMemory(), Options{CutOver: true, Progress: io.Discard}
	m := &exporter{transfer: between(from, newMemory()), options: o}
	m.Vet = m.requireObject
	s := &script{hooks: map[string]func() error{"fence": func() error {
		from.now++
		return (<-from.deliver)([]keyValue{{Key: []byte("/lock/1"), Version: 1}}, from.now)
	}}}
	err := run(t.Context(), o, m.transfer, s)
	if err == nil || !strings.Contains(err.Error(), "--snapshot") || !slices.Equal(s.steps, []string{"fence", "unfence"}) {
		t.Errorf("took the steps %q, and returned %v", s.steps, err)
	}
}

// An interrupted is a cutover that is interrupted as its fence goes up, and heeds its context.
type interrupted struct {
	script
	interrupt func()
}

func (c *interrupted) fence(ctx context.Context) error {
	c.interrupt()
	return errors.Join(ctx.Err(), c.step("fence"))
}

func (c *interrupted) settle(ctx context.Context) error {
	synctest.Wait() // for the interrupt to spread
	return errors.Join(ctx.Err(), c.step("settle"))
}

func TestAnInterruptLeavesOneStoreInService(t *testing.T) {
	for final, last := range map[bool]string{false: "unfence", true: "open"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			c := &interrupted{script{final: final}, cancel}
			err := run(ctx, Options{CutOver: true, Progress: io.Discard}, between(newMemory("a"), newMemory()), c)
			if c.steps[len(c.steps)-1] != last || (err == nil) != final {
				t.Errorf("with the source fenced for good: %v, took the steps %q and returned %v", final, c.steps, err)
			}
		})
	}
}

// A refusing is a cutover whose fence is never accepted.
type refusing struct{ script }

func (*refusing) fence(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestAFenceThatIsRefusedEndsWithTheFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &refusing{}
		err := run(t.Context(), Options{CutOver: true, Progress: io.Discard}, between(newMemory("a"), newMemory()), c)
		if err == nil || !slices.Equal(c.steps, []string{"unfence"}) {
			t.Errorf("took the steps %q and returned %v", c.steps, err)
		}
	})
}
