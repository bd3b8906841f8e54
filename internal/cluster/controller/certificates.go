package controller

import (
	"maps"
	"slices"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

// A certificate is shut out by its common name. `keyspace certs` gives each machine its own name, but an operator's
// certificates can have any. A machine is often dead when it is dropped, so the catalog records those names beforehand.

// recordCertificates keeps State.Certificates up to date.
func (r *round) recordCertificates() {
	names, differs := map[string]string{}, false
	for _, m := range r.File.Machines {
		if name := r.certificateOf(m.Name); name != "" {
			names[m.Name], differs = name, differs || name != m.Name
		}
	}
	if !differs {
		names = nil
	}
	if !maps.Equal(names, r.State.Certificates) {
		r.edit().Certificates = names
	}
}

// shutOutRenamed shuts a machine's old name out, if it is known to present its new name already. Another box may have taken its address.
// A mere change of certificate shuts nothing out, since the operator may go back, or a client share the old one.
func shutOutRenamed(next *catalog.State, old, renamed string) {
	if next.Certificates[old] == renamed {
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
