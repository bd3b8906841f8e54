package state

import (
	"maps"
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func (ls *leases) chores() shardapi.LeaseChores {
	c := shardapi.LeaseChores{Epoch: ls.epoch}
	c.Due[shardapi.TimeParts] = ls.untimedCount > 0
	c.Due[shardapi.SettleIntents] = len(ls.intents) > 0
	c.Due[shardapi.ForgetParts] = ls.awaitingParts.Len() > 0
	return c
}

func (x *execution) listLeaseChores(body []byte) shardapi.Code {
	const pageBytes = 16 << 10
	r, ls := codec.NewReader(body), &x.store.leases
	chore, from := shardapi.LeaseChore(r.Byte()), r.Int()
	add := func(id int64) bool {
		var room [128]byte
		x.out = codec.AppendBytes(x.out, ls.facts(id, 0).Append(room[:0]))
		return len(x.out) < pageBytes
	}
	switch {
	case r.Err() != nil:
		return shardapi.Malformed
	case chore == shardapi.TimeParts:
		x.eachLease(from, func(l lease) bool { return !l.untimed() || add(l.id) })
	case chore == shardapi.ListParts:
		x.eachLease(from, func(l lease) bool { return l.isPart() || l.closed || !ls.mayHaveUnlisted(l) || add(l.id) })
	case chore == shardapi.ForgetParts:
		ls.awaitingParts.Ascend(from, add)
	case chore == shardapi.SettleIntents:
		for _, id := range slices.Sorted(maps.Keys(ls.intents)) {
			if l, _ := ls.find(id); id >= from && !ls.decides(id) && (l.home != "" || ls.intents[id].decider.Shard != "") && !add(id) {
				break
			}
		}
	}
	return shardapi.OK
}
