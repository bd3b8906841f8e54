package stripes

import (
	"cmp"
	"context"
	"slices"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A Txn from before a shard had stripes may have its events in several, and none of them knows the order.
// The ordering group ran that Txn, and keeps its history until it is compacted, so the router asks there.

const earlierPageBytes = 1 << 20

// mayPrecedeStripes reports whether the shard may have written a revision before it had stripes.
func (c *Client) mayPrecedeStripes(revision int64) bool {
	known := c.stripedBy.Load()
	return c.edition > 0 && (known == 0 || revision < known)
}

// restoreOrder rearranges the events in a reply's body. It reports false if the ordering group did not answer.
func (c *Client) restoreOrder(body []byte) bool {
	changes, events, err := parseChanges(body)
	if err != nil {
		return false
	}
	var earlier earlierChanges
	for rest := events; len(rest) > 0 && c.mayPrecedeStripes(rest[0].revision); {
		revision := rest[0].revision
		same := upTo(rest, revision)
		if rest = rest[len(same):]; len(same) == 1 {
			continue
		}
		if revision > earlier.through {
			var code shardapi.Code
			switch earlier, code = c.readEarlier(revision, events[len(events)-1].revision); code {
			case shardapi.OK:
			case shardapi.Compacted, shardapi.ResponseTooLarge: // nobody can say
				continue
			default:
				return false
			}
		}
		if keys := earlier.keys[revision]; len(keys) > 0 {
			arrange(same, keys)
		} else {
			c.stripedBy.Store(revision)
		}
	}
	if earlier.through != 0 {
		arranged := make([]byte, 0, len(changes.Events))
		for _, e := range events {
			arranged = append(arranged, e.raw...)
		}
		copy(changes.Events, arranged)
	}
	return true
}

// earlierChanges has the keys that the ordering group itself changed in each revision, in order.
type earlierChanges struct {
	keys    map[int64][]string
	through int64
}

func (c *Client) readEarlier(from, through int64) (earlierChanges, shardapi.Code) {
	ctx, cancel := context.WithTimeout(c.ctx, longestCatchUp)
	defer cancel()
	read := shardapi.MirrorRead{Stripes: 1, From: from, Through: through, MaxBytes: earlierPageBytes, RevisionBytes: maxWholeBytes / 8}
	reply := c.order.Read(ctx, shardclient.Read{Op: shardapi.OpMirrorRead, Body: read.Append(nil), MinRevision: through})
	earlier := earlierChanges{map[int64][]string{}, from}
	if reply.Code != shardapi.OK {
		return earlier, reply.Code
	}
	page, err := shardapi.ParseMirrorPage(reply.Body)
	kvs, kvsErr := etcdwire.ParseKeyValues(page.KVs)
	if err != nil || kvsErr != nil {
		return earlier, shardapi.Malformed
	}
	for _, kv := range kvs {
		earlier.keys[kv.Mod] = append(earlier.keys[kv.Mod], string(kv.Key))
	}
	earlier.through = page.Through
	return earlier, shardapi.OK
}

// arrange puts one revision's events in the order of keys. A key may come twice, and its events are in order already.
func arrange(events []event, keys []string) {
	places := map[string][]int{}
	for place, key := range keys {
		places[key] = append(places[key], place)
	}
	type placed struct {
		event
		place int
	}
	all := make([]placed, len(events))
	for i, e := range events {
		all[i].event = e
		if left := places[string(e.key)]; len(left) > 0 {
			all[i].place, places[string(e.key)] = left[0], left[1:]
		}
	}
	slices.SortStableFunc(all, func(a, b placed) int { return cmp.Compare(a.place, b.place) })
	for i := range all {
		events[i] = all[i].event
	}
}
