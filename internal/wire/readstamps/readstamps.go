// Package readstamps lets the routers of one machine tell each other the stamps of the keys that they have just read.
//
// A client with two routers sends a get to one, and its swap to the other. That router has not heard the get's stamp
// (see shardapi.FrameKeyRead), so the leader would turn the swap away, and it would cross the network twice.
// With the stamp, the router need only probe its client first. See journal/a-get-and-its-swap-at-two-routers.md.
//
// Invariant: Find returns only a stamp that was noted for the same reign. That is all that safety needs, since it
// shows that the leader had issued the stamp before Find returned. A note may be lost at any time, which costs a round trip.
package readstamps

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// File names a machine's Table. Its number changes with the layout.
const File = "routers-1.stamps"

// A Table is less than a page of memory that processes share. It takes no lock, since any of them may be paused or killed.
type Table [251]slot

// A slot is valid only if its check fits its stamp, which two writes that have mixed do not.
type slot struct{ stamp, check atomic.Uint64 }

// A Group is one Raft group's view of a Table.
type Group struct {
	table *Table
	name  uint64
}

// Group returns the view of a cluster's group.
func (t *Table) Group(cluster, group string) *Group {
	return &Group{t, xxhash.Sum64String(cluster + "/" + group)}
}

func (g *Group) checkOf(s shardapi.ReadStamp) uint64 {
	var room [40]byte
	return xxhash.Sum64(s.Append(codec.AppendUint(room[:0], g.name)))
}

func (g *Group) slotOf(key []byte) (at *slot, keyHash uint64) {
	keyHash = xxhash.Sum64(key)
	return &g.table[keyHash%uint64(len(g.table))], keyHash
}

// Note records a stamp that has come with the answer to a read of a key.
func (g *Group) Note(key []byte, s shardapi.ReadStamp) {
	at, keyHash := g.slotOf(key)
	at.stamp.Store(uint64(s.Stamp))
	at.check.Store(g.checkOf(s) ^ keyHash)
}

// Find returns the stamp that was last noted for a key in a reign, or the zero ReadStamp.
func (g *Group) Find(key []byte, history, term uint64) shardapi.ReadStamp {
	at, keyHash := g.slotOf(key)
	s := shardapi.ReadStamp{History: history, Term: term, Stamp: shardapi.Stamp(at.stamp.Load())}
	if at.check.Load() != g.checkOf(s)^keyHash {
		return shardapi.ReadStamp{}
	}
	return s
}
