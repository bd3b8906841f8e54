package split

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// copyLease borrows a lease from its owner. The source may hold only a copy itself, and several of its lenders may have a lease with that ID.
func (m *Mover) copyLease(ctx context.Context, use livecopy.LeaseUse) error {
	if err := m.target.Borrow(ctx, m.source, use.ID); !errors.Is(err, livecopy.ErrNoLease) {
		return err
	}
	for {
		held, err := readCopies(ctx, m.source, shardapi.OpHeldCopies, use.ID)
		if err != nil {
			return err
		}
		if len(held) == 0 || held[0].ID != use.ID {
			return livecopy.ErrNoLease
		}
		held[0].Shard = m.source.Name
		for _, lender := range m.lenders[1:] {
			recorded, err := readCopies(ctx, lender, shardapi.OpLeaseCopies, use.ID)
			if err != nil {
				return err
			}
			if slices.Contains(recorded, held[0]) {
				return m.target.Borrow(ctx, lender, use.ID)
			}
		}
		// The copy has just ended, or a recovery has lost its record and the source's audit has yet to settle that.
		if !pause.For(ctx, 10*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}

func readCopies(ctx context.Context, s *livecopy.Shard, op shardapi.Op, id int64) ([]shardapi.LeaseCopy, error) {
	reply, err := s.Read(ctx, shardclient.Read{Op: op, Body: codec.AppendInt(nil, id)})
	if err != nil {
		return nil, err
	}
	return shardapi.ParseLeaseCopies(reply.Body)
}
