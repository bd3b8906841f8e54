package controller

import (
	"cmp"
	"maps"
	"slices"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

// A certificate is shut out by its common name. `keyspace certs` gives each machine its own name, but an operator's
// certificates can have any. A machine is often dead when it is dropped, so the catalog records those names beforehand.

// recordCertificates keeps State.Certificates up to date. A name that a machine no longer presents is shut out,
// since another box may have taken the machine's name or address, and the old one still have its key.
func (r *round) recordCertificates() {
	names, differs := map[string]string{}, false
	var former []string
	for _, m := range r.File.Machines {
		name := r.certificateOf(m.Name)
		if name != "" {
			names[m.Name], differs = name, differs || name != m.Name
		}
		if was := r.State.Certificates[m.Name]; was != "" && was != name && r.File.Machine(was) == nil {
			former = append(former, was)
		}
	}
	if len(former) > 0 {
		r.edit().Removed = r.unused(slices.Concat(r.State.Removed, former), nil)
	}
	if !differs {
		names = nil
	}
	if !maps.Equal(names, r.State.Certificates) {
		r.edit().Certificates = names
	}
}

// inheritCertificate gives a renamed machine the record of its old name, for recordCertificates to compare.
// If it is known to present another name than the old one, that is shut out at once, as if it had departed.
func inheritCertificate(next *catalog.State, old, renamed string) {
	names := map[string]string{}
	maps.Copy(names, next.Certificates)
	names[renamed] = cmp.Or(names[old], old)
	if next.Certificates = names; names[renamed] != old {
		next.Removed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.Removed, []string{old}))))
	}
}

// certificateOf returns the common name that a machine last presented, or "" if that is not known.
func (r *round) certificateOf(machine string) string {
	heard, recorded := r.Certificates[machine], r.State.Certificates[machine]
	if recorded == "" || heard != "" && r.answers(machine) { // what a silent machine told this leader may be from an earlier term
		return heard
	}
	return recorded
}

// withShutOut returns the names to shut out once some machines have left.
func (r *round) withShutOut(departing []string) []string {
	names := slices.Concat(r.State.Removed, departing)
	for _, machine := range departing {
		if name := r.certificateOf(machine); name != "" {
			names = append(names, name)
		}
	}
	return r.unused(names, departing)
}

// keepCertificates lets a name in again if a member presents it, as one does that shared the certificate of a machine which has left.
func (r *round) keepCertificates() {
	if removed := r.unused(r.State.Removed, nil); len(removed) < len(r.State.Removed) {
		r.edit().Removed = removed
	}
}

// unused returns the names that no other member's certificate has, in order. Members that are departing do not count.
func (r *round) unused(names, departing []string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool {
		return slices.ContainsFunc(r.File.Machines, func(m *topology.Machine) bool {
			// A recovered catalog can still list a machine that it shuts out, and that must not let its own certificate in.
			stays := !slices.Contains(departing, m.Name) && !slices.Contains(r.State.Removed, m.Name)
			return stays && m.Name != name && r.certificateOf(m.Name) == name
		})
	})
}
