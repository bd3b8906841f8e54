package state

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// facts describes an ID, and the fate of the part with a number.
func (ls *leases) facts(id int64, number uint64) shardapi.LeaseFacts {
	l, exists := ls.find(id)
	f := shardapi.LeaseFacts{
		ID: id, Grant: l.serial, TTL: l.ttl, Left: l.deadline - ls.clock, Granter: l.granter, After: l.date,
		Fate: ls.fate(id, number), Number: l.number, Home: l.home, Parts: ls.partsOf(id), Epoch: ls.epoch,
		Intent: ls.intents[id].name, Decider: ls.intents[id].decider, Decides: ls.intents[id].partDecides, GrantedAt: l.grantedAt,
		ListedAt: l.listedAt, LastSerial: ls.lastSerial, Unrenewable: ls.isUnrenewable(l),
	}
	switch {
	case !exists:
		home, last := ls.expired.last(id)
		f.Home, f.Grant, f.Number, f.GrantedAt = home, last.grant, last.number, last.grantedAt
	case l.closed && !l.isPart():
	case l.untimed():
		f.Kind, f.Number = shardapi.UntimedPart, l.serial
	case l.closed:
		f.Kind = shardapi.ClosedPart
	case l.isPart():
		f.Kind = shardapi.OpenPart
	default:
		if f.Kind, f.Unlisted = shardapi.WholeLease, ls.mayHaveUnlisted(l); l.listed != 0 {
			f.Since = l.serial
		}
		f.Lost = ls.lostSinceListed(l)
	}
	return f
}

// appendFacts answers a request's shardapi.FactsField.
func (ls *leases) appendFacts(b, request []byte, id int64) []byte {
	if !knowsParts(request) {
		return b
	}
	var room [128]byte
	return etcdwire.AppendBytes(b, shardapi.FactsField, ls.facts(id, 0).Append(room[:0]))
}

func (x *execution) leaseFacts(body []byte) shardapi.Code {
	r := codec.NewReader(body)
	part, home := shardapi.ReadLeasePart(&r), ""
	if r.Len() > 0 {
		home = string(r.Bytes())
	}
	switch {
	case r.Err() != nil:
		return shardapi.Malformed
	case x.store.ordering.hasOrphans():
		return shardapi.Resend // its stripes may know better
	}
	facts := x.store.leases.facts(part.ID, part.Number)
	facts.Keyless, facts.Forgot = x.store.leases.keyless(part.ID), x.store.leases.expired.forgot(home)
	x.out = facts.Append(x.out)
	return shardapi.OK
}

func (x *execution) listUntimedParts(from int64) {
	const pageBytes = 16 << 10
	x.eachLease(from, func(l lease) bool {
		if l.untimed() {
			x.out = shardapi.LeasePart{ID: l.id, Number: l.serial}.Append(x.out)
		}
		return len(x.out) < pageBytes
	})
}

func (x *execution) listLeasesInParts(withPartless bool) {
	x.eachLease(math.MinInt64, func(l lease) bool {
		if f := x.store.leases.facts(l.id, 0); f.Kind == shardapi.OpenPart || f.Kind == shardapi.WholeLease && (withPartless || len(f.Parts) > 0) {
			var room [128]byte
			x.out = codec.AppendBytes(x.out, f.Append(room[:0]))
		}
		return true
	})
}

const maxKeysInOneStep = 2048

// timeToLive answers as etcd does, with a TTL of -1 for a lease that is gone. A part has a TTL of 0.
func (x *execution) timeToLive(body []byte) shardapi.Code {
	id, ok := etcdwire.Int(body, 1)
	if !ok {
		return shardapi.Malformed
	}
	x.out = etcdwire.AppendInt(x.out, 2, id)
	l, ok := x.store.leases.get(id)
	if x.store.ordering.hasOrphans() {
		return shardapi.Resend // its stripes may know better
	}
	if x.out = x.store.leases.appendFacts(x.out, body, id); !ok {
		x.out = etcdwire.AppendInt(x.out, 3, -1)
		return shardapi.OK
	}
	if l.isPart() {
		l.ttl, l.deadline = 0, 0
	}
	// A lease is never reported at its full TTL: some time has passed that the clock has not yet shown.
	x.out = etcdwire.AppendInt(x.out, 3, int64(max(l.deadline-x.clock-1, 0)/time.Second))
	x.out = etcdwire.AppendInt(x.out, 4, l.ttl)
	if wantKeys, _ := etcdwire.Int(body, 2); wantKeys == 0 || x.standing != holdsKeys {
		return shardapi.OK
	}
	revision, _ := etcdwire.Int(body, shardapi.KeysAtField)
	if revision == 0 {
		revision = x.revision
	} else if code := x.checkRevision(revision, x.kept); code != shardapi.OK {
		return code
	}
	keys, few := x.store.db.LeasedKeys(id, revision, maxKeysInOneStep)
	spared := x.store.leases.sparedThrough(l)
	if spared != 0 {
		keys = slices.DeleteFunc(keys, func(key []byte) bool {
			v := x.reader.Get(key, mvcc.At(revision))
			return v == nil || v.Mod <= spared
		})
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range keys {
		x.out = etcdwire.AppendBytes(x.out, 5, key)
	}
	if !few {
		// A lease's list cannot be read across a pause, but all keys at one revision can.
		x.reader.Scan(shardapi.KeyRange{}, mvcc.At(revision), func(v *mvcc.Version) bool {
			if v.Lease() == id && v.Mod > spared {
				x.out = etcdwire.AppendBytes(x.out, 5, v.Key())
			}
			return len(x.out) <= MaxResponseBytes
		})
	}
	if len(x.out) > MaxResponseBytes {
		return shardapi.ResponseTooLarge
	}
	return shardapi.OK
}

// eachLease yields leases in steps, from an ID up, until yield returns false.
func (x *execution) eachLease(from int64, yield func(lease) bool) {
	const stepLeases = 256 // each is a miss of the cache, and the writer waits for the step
	for more := true; more && !x.store.closed && x.gaveUp == shardapi.OK; x.pause() {
		seen := 0
		more = false
		x.store.leases.byID.Ascend(from, func(l lease) bool {
			if seen++; seen > stepLeases {
				from, more = l.id, true
				return false
			}
			x.work += visitWork
			return yield(l)
		})
	}
}

// listLeases lists the leases that the shard owns, by deadline.
func (x *execution) listLeases() shardapi.Code {
	if work := visitWork * int64(x.store.leases.byID.Len()); x.mostWork > 0 && work > CheapReadWork {
		x.work = work
		return shardapi.Underpriced
	}
	var owned []expiry
	leases := x.store.leases.byID.Len()
	x.unlocked(func() { owned = make([]expiry, 0, leases+leases/16) })
	x.eachLease(math.MinInt64, func(l lease) bool {
		if !l.isPart() && !l.closed {
			owned = append(owned, expiry{l.deadline, l.id})
		}
		return true
	})
	if x.gaveUp != shardapi.OK {
		return x.gaveUp
	}
	x.unlocked(func() {
		slices.SortFunc(owned, func(a, b expiry) int { return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.id, b.id)) })
		var status [11]byte
		x.reserve(int64(len(owned) * (2 + len(status))))
		for _, l := range owned {
			x.out = etcdwire.AppendBytes(x.out, 2, etcdwire.AppendInt(status[:0], 1, l.id))
		}
	})
	return shardapi.OK
}
