package split

import (
	"context"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// holdLease gives the new shard a part of a lease, which its home lists, so that keep-alives reach it from before the cutover.
// It also notes the lease's date: keys behind the fence outlast their lease, whose ID may have been granted again.
func (m *Mover) holdLease(ctx context.Context, use livecopy.LeaseUse) error {
	if err := m.target.TakePart(ctx, m.source, use.ID, m.homes...); err != nil {
		return err
	}
	reply, err := m.source.Read(ctx, shardclient.Read{Op: shardapi.OpLeaseFacts, Body: shardapi.LeasePart{ID: use.ID}.Append(nil)})
	if err != nil {
		return err
	}
	lease, err := shardapi.ParseLeaseFacts(reply.Body)
	m.leaseDates.Store(use.ID, lease.After)
	return err
}

// hasOutlasted reports whether a key names a lease that is later than its own.
func (m *Mover) hasOutlasted(kv *livecopy.KeyValue) bool {
	date, known := m.leaseDates.Load(kv.Lease)
	return known && kv.Mod <= date.(int64)
}
