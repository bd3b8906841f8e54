package state

import "example.com/keyspace.git/internal/wire/version"

// These are the rules of the state that begin with cluster version 11. Earlier entries replay without them.
const (
	// stopsRenewals: no TTL lease is renewed across a restore or a recovery. See unrenewable.go.
	stopsRenewals version.Number = 11
	// endsLeasesEverywhere: a lease ends at one revision in every stripe, also in one that is away. See announceLeaseEnd.
	endsLeasesEverywhere version.Number = 11
	// keepsUnsureCreates: a compare with a create_revision that a recovery is unsure of gets Compacted. See unsure.go.
	keepsUnsureCreates version.Number = 11
)
