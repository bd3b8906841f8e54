package leaseparts

import (
	"cmp"
	"context"
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A Census is what each shard has said of its leases and open parts, in one read. It spares a caller that must judge them all a Vouch for each.
// It is current only if the shards are frozen.
type Census map[string]map[int64]shardapi.LeaseFacts

// TakeCensus lacks the leases without parts in a shard whose leader runs an earlier release.
func (shards Shards) TakeCensus(ctx context.Context, names []string) (Census, error) {
	found := make([]map[int64]shardapi.LeaseFacts, len(names))
	err := each(names, func(i int, name string) error {
		found[i] = map[int64]shardapi.LeaseFacts{}
		return shards.eachInParts(ctx, name, codec.AppendBool(nil, true), func(f shardapi.LeaseFacts) { found[i][f.ID] = f })
	})
	census := Census{}
	for i, name := range names {
		census[name] = found[i]
	}
	return census, err
}

// eachInParts yields a shard's reply to OpLeasesInParts.
func (shards Shards) eachInParts(ctx context.Context, name string, body []byte, yield func(shardapi.LeaseFacts)) error {
	reply, err := shards.read(ctx, name, shardapi.OpLeasesInParts, body)
	for r := codec.NewReader(reply.Body); err == nil && r.Len() > 0; {
		facts, malformed := shardapi.ParseLeaseFacts(r.Bytes())
		if err = cmp.Or(r.Err(), malformed); err == nil {
			yield(facts)
		}
	}
	return err
}

// Unrenewable reports whether Vouch would return ErrUnrenewable. It does not know if the home's list and the holders' parts differ.
func (c Census) Unrenewable(shard string, id int64) (is, known bool) {
	held, found := c[shard][id]
	if held.Unrenewable || !found {
		return found, found
	}
	lease := held
	if held.Kind == shardapi.OpenPart {
		if lease = c[held.Home][id]; lease.Kind != shardapi.WholeLease || !slices.Contains(lease.Parts, shardapi.LeasePart{ID: id, Number: held.Number, Shard: shard}) {
			return false, false
		}
	}
	if isMarked(lease) {
		return true, true
	}
	for _, listed := range lease.Parts {
		if part := c[listed.Shard][id]; part.Kind != shardapi.OpenPart || part.Number != listed.Number {
			return false, false
		} else if part.Unrenewable {
			return true, true
		}
	}
	return false, true
}
