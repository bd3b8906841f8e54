package proposer

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// Past these numbers an overtaken write leaves no reservation. Every read of a key looks at each reservation that has ranges.
const mostReservations, mostRangeReservations = 4096, 16

// A reservation holds back the reads of an overtaken write's keys, so that its next attempt passes.
//
// Invariant: while a reservation is open, no read of a key in its ranges has gone on that began after its stamp was issued.
type reservation struct {
	scope
	stamp shardapi.Stamp
	from  *Router
	until time.Duration
}

// reservations are those that are open.
type reservations struct {
	byStamp    map[shardapi.Stamp]*reservation
	byKey      map[keyHash]int // how many name it
	withRanges []*reservation
	expireAt   time.Duration // none does sooner
	anyClosed  bool          // since the reads that wait were last looked at
}

func (rs *reservations) open(r *reservation) {
	if len(rs.byStamp) >= mostReservations || len(r.ranges) > 0 && len(rs.withRanges) >= mostRangeReservations {
		return
	}
	if rs.byStamp == nil {
		rs.byStamp, rs.byKey = map[shardapi.Stamp]*reservation{}, map[keyHash]int{}
	}
	r.keys = slices.Clone(r.keys) // which were part of a batch
	rs.byStamp[r.stamp], rs.expireAt = r, min(rs.expireAt, r.until)
	for _, key := range r.keys {
		rs.byKey[key]++
	}
	if len(r.ranges) > 0 {
		rs.withRanges = append(rs.withRanges, r)
	}
}

func (rs *reservations) close(r *reservation) {
	delete(rs.byStamp, r.stamp)
	for _, key := range r.keys {
		rs.byKey[key]--
		if rs.byKey[key] == 0 {
			delete(rs.byKey, key)
		}
	}
	rs.withRanges = slices.DeleteFunc(rs.withRanges, func(other *reservation) bool { return other == r })
	rs.anyClosed = true
}

// redeem closes the reservation that a write names, and reports whether that has kept the write's ranges from being read.
func (rs *reservations) redeem(w *pendingWrite) bool {
	r := rs.byStamp[w.reservation.Redeems]
	if r == nil || r.from != w.from {
		return false
	}
	rs.close(r)
	return w.stamp >= r.stamp
}

func (rs *reservations) expire(now time.Duration) {
	if now < rs.expireAt {
		return
	}
	rs.expireAt = now + shardapi.LongestHold
	for _, r := range rs.byStamp {
		if now >= r.until {
			rs.close(r)
		} else {
			rs.expireAt = min(rs.expireAt, r.until)
		}
	}
}

// closeRanges comes before a read goes on in spite of reservations.
func (rs *reservations) closeRanges() {
	for len(rs.withRanges) > 0 {
		rs.close(rs.withRanges[0])
	}
}

// cover reports whether any of them covers a key.
func (rs *reservations) cover(key []byte) bool {
	if len(rs.byStamp) == 0 {
		return false
	}
	for _, r := range rs.withRanges {
		if r.rangesHold(key) {
			return true
		}
	}
	return rs.byKey[hashOf(key)] > 0
}

// coverSinceBefore is cover for those that are older than a stamp.
func (rs *reservations) coverSinceBefore(key []byte, stamp shardapi.Stamp) bool {
	if !rs.cover(key) {
		return false
	}
	hash := hashOf(key)
	for _, r := range rs.byStamp {
		if r.stamp < stamp && (slices.Contains(r.keys, hash) || r.rangesHold(key)) {
			return true
		}
	}
	return false
}

func (r *reservation) rangesHold(key []byte) bool {
	for i := range r.ranges {
		if shardapi.RangesHold(r.ranges[i:i+1], key) {
			return true
		}
	}
	return false
}
