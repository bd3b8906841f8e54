// Package leaseaudit makes the copies of TTL leases that a shard holds agree with its lenders' records.
//
// A restore or a recovery can leave a copy that no lender has on record. No Revoke would reach its keys, they would
// never expire, and a new lease with its ID would take them. So until a shard has been audited since a lender's epoch began,
// that lender revokes nothing and grants no chosen ID: see shardapi.AuditsField.
//
// The leaders of a shard and of its lenders audit it unasked, and a router does when a call needs it. Any number of audits may run at once.
package leaseaudit

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const parallelBorrows = 32

// A Shard is the client of one.
type Shard interface {
	Do(context.Context, shardapi.Op, []byte, admission.Ticket) shardapi.Reply
	Read(context.Context, shardclient.Read) shardapi.Reply
}

// An Audit is that of one shard's copies.
type Audit struct {
	Name    string
	Holder  Shard
	Lenders []Shard // the default shard is the last
}

// Run puts every copy on a lender's record, and then tells those shards that wait for it. It can be repeated if it fails.
func (a Audit) Run(ctx context.Context) bool {
	shards := append([]Shard{a.Holder}, a.Lenders...)
	due := make([][]byte, len(shards))
	for i, s := range shards { // first, so that the audit does not count for an epoch that begins while it runs
		reply := read(ctx, s, shardapi.OpAuditDue, []byte(a.Name))
		if due[i] = reply.Body; reply.Code != shardapi.OK {
			return false
		}
	}
	if !a.eachPage(ctx, a.record) {
		return false
	}
	for i, s := range shards {
		if len(due[i]) > 0 && write(ctx, s, shardapi.OpAudited, due[i]).Code != shardapi.OK {
			return false
		}
	}
	return true
}

// RunFor audits the holder for one shard, itself or a lender, if that waits for it. It reaches only the shards that it needs.
func RunFor(ctx context.Context, c *topology.Cluster, waiting, holder string, reach func(name string) Shard) bool {
	s := reach(waiting)
	due := read(ctx, s, shardapi.OpAuditDue, []byte(holder))
	if due.Code != shardapi.OK || len(due.Body) == 0 || c.Shard(holder) == nil {
		return due.Code == shardapi.OK
	}
	a := Audit{Name: holder, Holder: reach(holder)}
	for _, lender := range c.Lenders(c.Shard(holder)) {
		a.Lenders = append(a.Lenders, reach(lender.Name))
	}
	record := func(ctx context.Context, page []shardapi.LeaseCopy) bool {
		ok := true
		if waiting != holder {
			page, ok = filter(ctx, s, shardapi.OpUnrecorded, page)
		}
		if ok && waiting != holder && waiting != c.Default().Name {
			page, ok = a.reclaim(ctx, s, page)
			page = slices.DeleteFunc(page, func(c shardapi.LeaseCopy) bool { return shardapi.IsDefaultShardsID(c.ID) })
		}
		return ok && a.record(ctx, page)
	}
	return a.eachPage(ctx, record) && write(ctx, s, shardapi.OpAudited, due.Body).Code == shardapi.OK
}

func (a Audit) eachPage(ctx context.Context, record func(context.Context, []shardapi.LeaseCopy) bool) bool {
	for from, more := int64(math.MinInt64), true; more; from++ {
		held, ok := a.held(ctx, from)
		if !ok || len(held) > 0 && !record(ctx, held) {
			return false
		}
		if more = len(held) > 0; more {
			from = held[len(held)-1].ID
			more = from < math.MaxInt64
		}
	}
	return true
}

// held returns a page of the shard's copies.
func (a Audit) held(ctx context.Context, from int64) ([]shardapi.LeaseCopy, bool) {
	held, ok := copiesIn(read(ctx, a.Holder, shardapi.OpHeldCopies, codec.AppendInt(nil, from)))
	for i := range held {
		held[i].Shard = a.Name
	}
	return held, ok
}

// record leaves no copy of a page off the records. It ends none itself: one whose lease is gone is recorded as
// that of an ended lease, in the step that finds it gone, so that its ID is not granted while it could take a key.
func (a Audit) record(ctx context.Context, page []shardapi.LeaseCopy) bool {
	lost, ok := a.lost(ctx, page)
	last := len(a.Lenders) - 1
	for _, lender := range a.Lenders { // first, since another lender may have a lease with the same ID
		if ok && last > 0 {
			lost, ok = a.reclaim(ctx, lender, lost)
		}
	}
	for _, lender := range a.Lenders { // then by ID, but first to those that may have lost a record
		if ok && last > 0 {
			lost, ok = a.borrowAgainIfDue(ctx, lender, lost)
		}
	}
	for _, lender := range a.Lenders[:last] {
		if ok {
			lost, ok = a.borrowAgain(ctx, lender, lost)
		}
	}
	if !ok || len(lost) == 0 {
		return ok
	}
	reply := write(ctx, a.Lenders[last], shardapi.OpLeaseRecord, shardapi.AppendLeaseCopies(nil, lost...))
	if left := codec.NewReader(reply.Body); reply.Code != shardapi.OK || left.Int() == 0 {
		return reply.Code == shardapi.OK
	}
	if lost, ok = a.lost(ctx, lost); ok {
		lost, ok = a.borrowAgain(ctx, a.Lenders[last], lost)
	}
	return ok && len(lost) == 0
}

// lost returns those of some copies that no lender has on record, and not because they have just ended.
func (a Audit) lost(ctx context.Context, copies []shardapi.LeaseCopy) (lost []shardapi.LeaseCopy, ok bool) {
	for _, lender := range a.Lenders {
		if copies, ok = filter(ctx, lender, shardapi.OpUnrecorded, copies); len(copies) == 0 {
			return nil, ok
		}
	}
	for len(copies) > 0 {
		held, ok := a.held(ctx, copies[0].ID)
		if len(held) == 0 {
			return lost, ok
		}
		for ; len(copies) > 0 && copies[0].ID <= held[len(held)-1].ID; copies = copies[1:] {
			if slices.Contains(held, copies[0]) {
				lost = append(lost, copies[0])
			}
		}
	}
	return lost, true
}

// reclaim ties to the lender those copies that are of its very grants, and returns the others.
func (a Audit) reclaim(ctx context.Context, lender Shard, copies []shardapi.LeaseCopy) (others []shardapi.LeaseCopy, ok bool) {
	own, ok := filter(ctx, lender, shardapi.OpGranted, copies)
	if !ok {
		return nil, false
	}
	ended, ok := a.borrowAgain(ctx, lender, own)
	return slices.DeleteFunc(copies, func(c shardapi.LeaseCopy) bool { return slices.Contains(own, c) }), ok && len(ended) == 0
}

// borrowAgainIfDue is borrowAgain for a lender that waits for this audit. It leaves all copies to others if it does not.
func (a Audit) borrowAgainIfDue(ctx context.Context, lender Shard, copies []shardapi.LeaseCopy) (left []shardapi.LeaseCopy, ok bool) {
	if len(copies) == 0 {
		return nil, true
	}
	if due := read(ctx, lender, shardapi.OpAuditDue, []byte(a.Name)); due.Code != shardapi.OK || len(due.Body) == 0 {
		return copies, due.Code == shardapi.OK
	}
	return a.borrowAgain(ctx, lender, copies)
}

// borrowAgain ties copies to the lender's leases with their IDs, and returns those for which it has none.
// Such a lease may be an earlier grant that a recovery has brought back. Its copy keeps the keys: late is better than lost.
func (a Audit) borrowAgain(ctx context.Context, lender Shard, copies []shardapi.LeaseCopy) (left []shardapi.LeaseCopy, ok bool) {
	codes := make([]shardapi.Code, len(copies))
	var borrowing errgroup.Group
	borrowing.SetLimit(parallelBorrows)
	for i, c := range copies {
		borrowing.Go(func() error {
			codes[i] = Borrow(ctx, a.Holder, lender, shardapi.LeaseCopy{ID: c.ID, Shard: c.Shard}, ticket(nil), c).Code
			return nil
		})
	}
	_ = borrowing.Wait()
	for i, code := range codes {
		if code == shardapi.LeaseNotFound {
			left = append(left, copies[i])
		} else if code != shardapi.OK {
			return nil, false
		}
	}
	return left, true
}

// Borrow has a lender record a copy, at the expense of t, and then has the holder make it, in place of any that it replaces.
func Borrow(ctx context.Context, holder, lender Shard, wanted shardapi.LeaseCopy, t admission.Ticket, replaced ...shardapi.LeaseCopy) (reply shardapi.Reply) {
	body := wanted.Append(nil)
	for _, op := range []shardapi.Op{shardapi.OpLeaseShare, shardapi.OpLeaseReshare} {
		if reply = lender.Do(ctx, op, body, t); reply.Code != shardapi.OK {
			return reply
		}
		body = reply.Body
		if reply = write(ctx, holder, shardapi.OpLeaseAdopt, shardapi.AppendLeaseCopies(slices.Clip(body), replaced...)); reply.Code != shardapi.LeaseNotFound {
			return reply
		}
		// That copy has ended there, though a recovery of the lender may have brought its lease back.
	}
	return reply
}

func ticket(body []byte) admission.Ticket {
	return admission.Ticket{Level: admission.System, Cost: admission.Cost(len(body))}
}

func write(ctx context.Context, s Shard, op shardapi.Op, body []byte) shardapi.Reply {
	return s.Do(ctx, op, body, ticket(body))
}

func read(ctx context.Context, s Shard, op shardapi.Op, body []byte) shardapi.Reply {
	return s.Read(ctx, shardclient.Read{Op: op, Body: body, Linearizable: true})
}

// filter returns the copies that a read selects. It asks nothing if there are none.
func filter(ctx context.Context, s Shard, op shardapi.Op, copies []shardapi.LeaseCopy) ([]shardapi.LeaseCopy, bool) {
	if len(copies) == 0 {
		return nil, true
	}
	return copiesIn(read(ctx, s, op, shardapi.AppendLeaseCopies(nil, copies...)))
}

func copiesIn(reply shardapi.Reply) ([]shardapi.LeaseCopy, bool) {
	if reply.Code != shardapi.OK {
		return nil, false
	}
	copies, err := shardapi.ParseLeaseCopies(reply.Body)
	return copies, err == nil
}
