package state

// A restore or a recovery may have lost anything about a TTL lease: a part, the record of one, or the expiry of some keys.
// No shard can tell what, so no keep-alive may vouch for that lease again. It is marked as unrenewable, and left to expire.
//
// It does not end at once. That would free locks whose holders were promised a TTL, and fail
// puts on the lease that a kube-apiserver is reusing. So it takes puts and a Revoke as before.

// isUnrenewable is what the shard says of a lease or a part. It adds the leases that are older than the last reopening.
// Entries run without that rule, as they did in earlier builds, so it is a router that refuses such a lease, and then has it marked.
func (ls *leases) isUnrenewable(l lease) bool {
	return l.unrenewable || !l.isPart() && l.serial < ls.guard.reopening.FirstRenewable
}

// stopRenewals marks every lease and part. A closed part counts too, since the shard may have lost its opening and its keys.
func (ls *leases) stopRenewals() {
	if ls.version < stopsRenewals {
		return
	}
	for _, l := range ls.byID.Items() {
		if !l.unrenewable {
			l.unrenewable = true
			ls.set(l)
		}
	}
	ls.lost, ls.expired = nil, expiredParts{} // by which earlier versions judged each lease
}
