package controller_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/controller"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// plan is the log of the one shard whose stripes change. It switches some time after it has taken an edition.
func (m *machine) plan(p controller.Plan) {
	if m.reportOfGroup(p.Shard.Name).Leader == 0 {
		return
	}
	e := &m.editions
	m.view.Editions[p.Shard.Name] = *e
	m.after(m.delay(), func() {
		if n := p.Edition.Number; n <= e.Serving.Number || n < e.Planned.Number || n == e.Planned.Number && p.Edition.Stripes > 0 {
			return
		}
		e.Planned = p.Edition
		m.after(m.upTo(10*time.Second), func() { m.switchTo(p) })
	})
}

// switchTo waits until each new stripe has had a leader.
func (w *world) switchTo(p controller.Plan) {
	unfounded := func(stripe *topology.Shard) bool {
		led := slices.ContainsFunc(w.machines, func(m *machine) bool { return m.reportOfGroup(stripe.Name).Leader != 0 })
		return !led && w.groups[stripe.Name].unfounded
	}
	switch e := &w.editions; {
	case e.Planned != p.Edition || p.Edition.Stripes == 0:
	case slices.ContainsFunc(p.Shard.Spares, unfounded):
		w.after(time.Second, func() { w.switchTo(p) })
	default:
		w.retired, e.Serving, e.SwitchedAt = e.Serving, p.Edition, 1
		w.after(w.upTo(5*time.Second), func() { e.SwitchedAt = 0 })
	}
}

func (w *world) wantStripes(n int) bool {
	text := regexp.MustCompile(`stripes: \d+`).FindStringIndex(w.latest.File)
	file := fmt.Sprint(w.latest.File[:text[0]], "stripes: ", n, w.latest.File[text[1]:])
	return w.request(catalog.Request{Operation: w.operation(catalog.Apply), File: file, Healed: w.latest.Healing.Moves()})
}

func TestTheFileKeepsEveryEditionThatIsNeeded(t *testing.T) {
	eachSeed(t, *seeds/4, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, layout(5, fmt.Sprintf("[{name: default, stripes: %d}]", 1+seed%2)))
		w.editions.Serving = w.file().Default().Edition
		has := func(e shardapi.Edition) bool {
			return slices.ContainsFunc(w.file().Default().Groups(), func(group *topology.Shard) bool { return group.Edition == e })
		}
		var look func()
		look = func() {
			if w.after(50*time.Millisecond, look); !has(w.editions.Serving) || w.editions.SwitchedAt != 0 && !has(w.retired) {
				t.Fatalf("at %v the shard has %+v, and the file is\n%s", w.now, w.editions, w.latest.File)
			}
		}
		look()
		for range 20 {
			w.after(w.upTo(2*time.Minute), func() { w.wantStripes(1 + w.rand.IntN(3)) })
		}
		w.weather()
		w.run(max(2*time.Minute-w.now, 0) + time.Second)
		if w.awaitSettled(time.Minute); !w.wantStripes(4) {
			t.Fatal("the last change was refused")
		}
		w.run(time.Second)
		if w.awaitSettled(time.Minute); w.editions.Serving.Stripes != 4 || len(w.file().Shards) != 5 {
			t.Fatalf("the shard has %+v, and the file is\n%s", w.editions, w.latest.File)
		}
	})
}
