package split

import (
	"context"

	"example.com/keyspace.git/internal/commands/livecopy"
)

// holdLease gives the new shard a part of a lease, which its home lists, so that keep-alives reach it from before the cutover.
// It also notes the lease's date: keys behind the fence outlast their lease, whose ID may have been granted again.
func (m *Mover) holdLease(ctx context.Context, use livecopy.LeaseUse) error {
	if err := m.target.TakePart(ctx, m.source, use.ID, m.homes...); err != nil {
		return err
	}
	lease, err := m.source.LeaseFacts(ctx, use.ID)
	if err != nil {
		return err
	}
	m.leaseDates.Store(use.ID, lease.After)
	return nil
}

// hasOutlasted reports whether a key names a lease that is later than its own.
func (m *Mover) hasOutlasted(kv *livecopy.KeyValue) bool {
	date, known := m.leaseDates.Load(kv.Lease)
	return known && kv.Mod <= date.(int64)
}
