package leasecopy

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/router/leaseaudit"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const auditPause = time.Second // after an audit that failed

func (t *tender) wantAudit() {
	select {
	case t.auditDue <- struct{}{}:
	default:
	}
}

// auditWhenDue audits the shard for itself and all its lenders.
func (t *tender) auditWhenDue(ctx context.Context) {
	audit := leaseaudit.Audit{Name: t.Shard.Name, Holder: t.holder}
	for _, lender := range t.lenders {
		audit.Lenders = append(audit.Lenders, lender)
	}
	var retry <-chan time.Time
	var seals sealSet
	look := time.After(shardapi.SealPatience)
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.auditDue:
		case <-retry:
		case <-look:
			seals, look = t.liftOldSeals(ctx, seals), time.After(shardapi.SealPatience)
			continue
		}
		retry = nil
		if leads, _ := t.Standing(); leads && !audit.Run(ctx) {
			retry = time.After(auditPause)
		}
	}
}
