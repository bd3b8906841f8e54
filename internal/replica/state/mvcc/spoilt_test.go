package mvcc

import (
	"fmt"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestALeafThatIsSpoiltInMemoryDecidesNoAnswer(t *testing.T) {
	const keys, revision = 8, 2
	key := func(i int) []byte { return fmt.Append(nil, "key", i) }
	for part, spoil := range map[string]func(*leaf){
		"its count":       func(l *leaf) { l.n ^= keys },
		"a fork":          func(l *leaf) { l.forks[3] ^= 8 },
		"a cell":          func(l *leaf) { l.cells[3] ^= 1 },
		"a key's liveBit": func(l *leaf) { *l.at(3) ^= liveBit },
	} {
		for name, use := range map[string]func(*DB, *Reader){
			"a get": func(db *DB, _ *Reader) { db.Latest(key(3)) },
			"a put": func(db *DB, _ *Reader) {
				db.Write(&etcdwire.KeyValue{Key: key(3), Create: revision, Mod: revision + 1, Version: 2})
			},
			"a list":  func(_ *DB, r *Reader) { r.Scan(shardapi.KeyRange{}, At(revision), func(*Version) bool { return true }) },
			"a count": func(_ *DB, r *Reader) { r.Count(shardapi.KeyRange{Start: key(1)}, At(revision)) },
			"a dump":  func(_ *DB, r *Reader) { r.Dump(1, revision, func(*Version, int64) {}) },
		} {
			t.Run(part+"/"+name, func(t *testing.T) {
				db, r := New(func(_, _ *Version) {}), new(Reader)
				defer db.Close()
				for i := range keys {
					db.Write(&etcdwire.KeyValue{Key: key(i), Create: revision, Mod: revision, Version: 1})
				}
				r.Reset(db)
				spoil(db.index.leafAt(db.index.root.children[0].leaf))
				defer func() {
					if why, _ := recover().(string); !strings.Contains(why, "spoilt in memory") {
						t.Errorf("the DB did not stop for it: %q", why)
					}
				}()
				use(db, r)
			})
		}
	}
}
