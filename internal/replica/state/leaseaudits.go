package state

import (
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is a shard's side of the rule at shardapi.AuditsField.

// awaitsAudit reports whether this shard may have lost track of the copies in the named one.
func (s *Store) awaitsAudit(holder []byte) bool {
	return s.epoch != 0 && !slices.Contains(s.leases.audited, string(holder))
}

// lacksAudits reports whether a request names a shard that has not been audited in this epoch.
func (s *Store) lacksAudits(request []byte) bool {
	for r := codec.NewReader(etcdwire.Bytes(request, shardapi.AuditsField)); r.Len() > 0 && r.Err() == nil; {
		if s.awaitsAudit(r.Bytes()) {
			return true
		}
	}
	return false
}

func (x *execution) auditDue(holder []byte) shardapi.Code {
	switch s := x.store; {
	case !s.awaitsAudit(holder):
	case s.hasOrphans():
		return shardapi.Resend // its stripes may know of more leases
	default:
		x.out = codec.AppendBytes(codec.AppendUint(x.out, s.epoch), holder)
	}
	return shardapi.OK
}

func (s *Store) noteAudit(body []byte) shardapi.Code {
	r := codec.NewReader(body)
	epoch, holder := r.Uint(), r.Bytes()
	switch {
	case r.Err() != nil:
		return shardapi.Malformed
	case epoch != s.epoch:
		return shardapi.Unaudited
	case s.awaitsAudit(holder):
		s.leases.audited = append(slices.Clip(s.leases.audited), string(holder))
	}
	return shardapi.OK
}

func (s *Store) isUnrecorded(c shardapi.LeaseCopy) bool {
	recorded, _ := s.leases.shared.Get(c)
	return recorded != c
}

func (s *Store) hasGranted(c shardapi.LeaseCopy) bool {
	l, exists := s.leases.get(c.ID)
	return exists && !l.isCopy() && l.serial <= c.Serial && (c.Serial-l.serial)%shardapi.SerialSkip == 0
}

func (x *execution) filterCopies(body []byte, keep func(shardapi.LeaseCopy) bool) shardapi.Code {
	copies, err := shardapi.ParseLeaseCopies(body)
	if err != nil {
		return shardapi.Malformed
	}
	for _, c := range copies {
		if keep(c) {
			x.out = c.Append(x.out)
		}
	}
	return shardapi.OK
}

// record puts copies on record that exist already. It returns how many it left out, since their IDs are known here by another grant.
func (s *Store) record(copies []shardapi.LeaseCopy) (left int64) {
	for _, c := range copies {
		l, exists := s.leases.get(c.ID)
		switch recorded, known := s.leases.shared.Get(c); {
		case recorded == c:
		case known || exists && (l.isCopy() || l.serial != c.Serial):
			left++
		case exists:
			s.leases.shared.Set(c)
			s.unseal(c.ID)
		default:
			s.leases.shared.Set(c)
			s.leases.orphans.Set(c)
		}
	}
	return left
}
