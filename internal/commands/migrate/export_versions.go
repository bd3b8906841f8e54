package migrate

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/keyspace.git/internal/commands/livecopy"
)

// A swap by version would succeed on a stale read if etcd came to that version again. Its API raises a version only by one, with a put.
// So between a key's creation and its last change, which keep their turns, it is put as often as it takes to end at no lower a version than the shard's.

// maxCounts bounds those puts in a round, which take time and room in etcd.
const maxCounts = 1_000_000

// counts has how many puts each of a round's keys lacks.
type counts struct {
	in        *etcd
	uncreated map[string]int64 // whose first turn is still to come
	due       map[string]int64
}

func (l *line) countsFor(copies map[string]keyValue) (*counts, error) {
	c := &counts{l.to, map[string]int64{}, map[string]int64{}}
	var total int64
	var highest keyValue
	for key, kv := range l.pending {
		into, has := c.due, copies[key].Version
		if kv.Create > l.through {
			into, has = c.uncreated, 1
		}
		if lacks := kv.Version - has - 1; lacks > 0 && kv.Mod > max(kv.Create, l.through) {
			if into[key], total = lacks, total+lacks; kv.Version > highest.Version {
				highest = kv
			}
		}
	}
	if total > maxCounts {
		return nil, fmt.Errorf("etcd would need %d puts to reach the keys' versions, such as %d of %q, and without them a client that is redirected there could swap on a stale read: "+
			"give --will-restart a prefix whose clients compare no versions, or which you will all restart", total, highest.Version, highest.Key)
	}
	l.raised = nil
	for _, lacking := range []map[string]int64{c.uncreated, c.due} {
		for key, lacks := range lacking {
			l.raised = append(l.raised, slices.Repeat([]string{key}, int(lacks))...)
		}
	}
	return c, nil
}

// asTurns adds as turns the few puts of keys whose last change closely follows their creation. For each such key, makeDue would cost two waits for etcd's disks.
// It leaves to makeDue those that would cost more as turns, of which the fewer fit together the wider they are.
func (c *counts) asTurns(turns []turn) (all []turn) {
	for i, t := range turns {
		var between []turn
		few := int64(2 * min(togetherTurns, livecopy.MaxBatchKeys/len(t)))
		for _, put := range t {
			lacks := c.uncreated[string(put.Key)]
			if lacks == 0 || lacks > few || put.Create == put.Mod || put.Create < turns[max(0, i-togetherTurns)][0].Mod {
				continue
			}
			delete(c.uncreated, string(put.Key))
			between = append(between, make([]turn, max(0, int(lacks)-len(between)))...)
			for n := range lacks {
				between[n] = append(between[n], keyValue{Key: put.Key, Create: put.Create, Mod: put.Mod, Version: n + 2})
			}
		}
		all = append(append(all, between...), t)
	}
	return all
}

// admit returns how many of the first turns can be taken before makeDue is needed. They must be taken next.
func (c *counts) admit(turns []turn) int {
	for n, t := range turns {
		if slices.ContainsFunc(t, func(put keyValue) bool { return c.due[string(put.Key)] > 0 }) {
			return n
		}
		for _, put := range t {
			if lacks, ok := c.uncreated[string(put.Key)]; ok {
				c.due[string(put.Key)] = lacks
				delete(c.uncreated, string(put.Key))
			}
		}
	}
	return len(turns)
}

// makeDue makes the puts that are due. They have no value, which each key's last turn gives it.
func (c *counts) makeDue(ctx context.Context) error {
	var puts []keyValue
	for _, key := range slices.SortedFunc(maps.Keys(c.due), func(a, b string) int { return cmp.Compare(c.due[b], c.due[a]) }) {
		puts = append(puts, keyValue{Key: []byte(key), Version: 1})
	}
	var batches [][]keyValue
	for made := int64(0); len(puts) > 0; {
		if c.due[string(puts[len(puts)-1].Key)] == made {
			puts = puts[:len(puts)-1]
		} else {
			batches, made = append(batches, livecopy.Batches(puts)...), made+1
		}
	}
	clear(c.due)
	return each(ctx, batches, c.in.Write)
}
