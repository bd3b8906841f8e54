package replica

import (
	"slices"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// settlesByKey reports whether the rule at shardapi.FrameKeyRead is in force.
func (c *core) settlesByKey() bool { return c.store.Load().Stats().Version >= version.KeyReads }

// keysOf returns the keys that a read names. It reports false if the read may show any others.
func keysOf(q shardapi.ReadRequest) (keys [][]byte, ok bool) {
	switch q.Op {
	case shardapi.OpDirectives:
		return nil, true
	case shardapi.OpBar:
		_, err := shardapi.ParsePermit(q.Body)
		return [][]byte{nil}, err == nil // a key that no write can name
	case shardapi.OpGets:
		keys = make([][]byte, 0, q.Calls())
		for r := codec.NewReader(q.Body); r.Len() > 0; {
			keys = append(keys, r.Bytes())
		}
	case shardapi.OpRange, shardapi.OpReadTxn:
		var request etcdwire.Request
		if request.Parse(q.Op, q.Body) != nil || !request.NamesSingleKeys() {
			return nil, false
		}
		for _, span := range request.Spans() {
			keys = append(keys, span.Key)
		}
	}
	return keys, len(keys) > 0
}

// startUnlessLate begins a read of the frontier that may be answered shardapi.HoldersLate.
func (r *reader) startUnlessLate(q question) {
	finish := func(answer func()) {
		go func() {
			answer()
			r.conn.Flush()
		}()
	}
	done := func(ok bool) { finish(func() { r.start(q, ok) }) }
	late := func(bar shardapi.Permit) {
		finish(func() { r.reply(q, shardapi.Reply{Code: shardapi.HoldersLate, Body: bar.Append(nil)}) })
	}
	r.drive(func(n *consensus.Node) {
		if r.role.healthy {
			r.proposer.ReadUnlessLate(n, r.now(), done, late)
		} else {
			done(false)
		}
	})
}

// startByKey begins a read that need settle only its own keys, and that owns its body. It reports false if the read must settle all.
func (r *reader) startByKey(q question) bool {
	keys, ok := keysOf(q.ReadRequest)
	if !ok || !r.settlesByKey() {
		return false
	}
	var bar shardapi.Permit
	if q.Op == shardapi.OpBar {
		bar, _ = shardapi.ParsePermit(q.Body) // keysOf has checked it
	}
	// A stripe's question to the ordering group may begin at any time after the read has. If the read waits for an entry,
	// it leaves with that entry's report, so that all the entry's reads share it and wait no longer.
	pull := func() {
		if r.stripe != nil && q.pull == nil {
			q.pull, q.pulledAt = r.stripe.byKey.Next(), r.now()
		}
	}
	done := func(outcome proposer.KeyReadOutcome, ok bool) {
		pull()
		q.runThrough = outcome.RunThrough
		r.startSoon(settledRead{q, outcome.ReadStamp, ok})
	}
	r.drive(func(n *consensus.Node) {
		if !r.role.healthy {
			done(proposer.KeyReadOutcome{}, false)
			return
		}
		if q.Op == shardapi.OpGets {
			keys, q.passed = r.leaveOutReservedLocked(keys)
		}
		if len(keys) == 0 && len(q.passed) > 0 {
			done(proposer.KeyReadOutcome{}, true)
			return
		}
		if !r.proposer.ReadsAwaitAnEntry() {
			pull() // whose round takes the lock to confirm the deferred reads, and so finds this one
		}
		r.proposer.ReadKeys(n, proposer.KeyRead{Keys: keys, Reign: r.ownReign(q), Bar: bar, Deferred: q.pull != nil, Done: done}, r.now())
	})
	return true
}

// ownReign returns the reign for which the reader is asking the followers to vouch, if it is this replica's.
func (r *reader) ownReign(q question) shardapi.Reign {
	if q.Reign.Leader != r.self.RaftID {
		return shardapi.Reign{}
	}
	return q.Reign
}

// leaveOutReservedLocked takes from a batch of gets the keys that would make it wait. The router reads each of those by itself.
func (c *core) leaveOutReservedLocked(keys [][]byte) (rest [][]byte, passed map[string]bool) {
	rest = slices.DeleteFunc(keys, func(key []byte) bool {
		if !c.proposer.Reserved(key) {
			return false
		}
		if passed == nil {
			passed = map[string]bool{}
		}
		passed[string(key)] = true
		return true
	})
	return rest, passed
}
