package archive

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A listedKey has the fields of a key in etcdctl's JSON.
type listedKey struct {
	Key     []byte `json:"key"`
	Create  int64  `json:"create_revision"`
	Mod     int64  `json:"mod_revision"`
	Version int64  `json:"version"`
	Value   []byte `json:"value"`
	Lease   int64  `json:"lease,omitempty"`
	size    int
}

// List writes a line for each key that a prefix held at one of an archive's moments. As JSON, it has the value too.
func List(ctx context.Context, s Storage, w Wanted, prefix string, asJSON bool, out, progress io.Writer) error {
	c, err := choose(ctx, s, w)
	if err != nil {
		return err
	}
	keys := prefixRange(prefix)
	if (shardapi.Ownership{Ranges: c.LeftOut.ranges()}).Includes(shardapi.Ownership{Ranges: []shardapi.KeyRange{keys}}) {
		return fmt.Errorf("the archive leaves out %q, since it was not written with --everything", c.LeftOut)
	}
	var found []listedKey
	keep := func(kv etcdwire.KeyValue) {
		k := listedKey{bytes.Clone(kv.Key), kv.Create, kv.Mod, kv.Version, []byte{}, kv.Lease, len(kv.Value)}
		if asJSON {
			k.Value = append(k.Value, kv.Value...)
		}
		found = append(found, k)
	}
	for _, shard := range c.cluster.Served() {
		if owned := c.cluster.Ownership(shard); !owned.Overlaps(keys) || c.LeftOut.coversAll(owned) {
			continue
		}
		p, err := c.planOf(ctx, shard.Name)
		if err != nil {
			return err
		}
		_, _ = fmt.Fprintf(progress, "%s is read at revision %d, %s\n", shard.Name, p.revision, p.when())
		err = c.replay(ctx, shard, p, func(r *replay) error {
			return r.List(keys, func(kv etcdwire.KeyValue) {
				if c.cluster.Owner(kv.Key) == shard { // every shard has its own copy of a few
					keep(kv)
				}
			})
		})
		if err != nil {
			return err
		}
	}
	slices.SortFunc(found, func(a, b listedKey) int { return bytes.Compare(a.Key, b.Key) })
	lines := bufio.NewWriter(out) // which keeps any error for Flush
	for _, k := range found {
		if asJSON {
			_ = json.NewEncoder(lines).Encode(k)
		} else {
			_, _ = fmt.Fprintf(lines, "%q\trevision %d\t%d bytes\n", k.Key, k.Mod, k.size)
		}
	}
	return lines.Flush()
}
