package change

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
)

// checkCanShutOut returns an error for each machine that a target drops, and whose certificate cannot be told from a member's.
// That must not stop the change, since the machine may be dead and have to be replaced.
func (s *session) checkCanShutOut(target *topology.Cluster) error {
	hasAnotherName := func(m *topology.Machine) bool { return s.runs(m.Name) && s.certificateOf(m.Name) != m.Name }
	if s.client.Trust == nil || len(s.state.Certificates) == 0 && !slices.ContainsFunc(s.cluster.Machines, hasAnotherName) {
		return nil
	}
	const advice = "the change shuts out no key of %s, since %s: replace the authority, as docs/security.md says, and give each machine a certificate with a name of its own"
	var open []error
	for _, m := range s.cluster.Machines {
		if target.Machine(m.Name) != nil || target.MachineAt(m.AdminAddress) != nil {
			continue
		}
		name := s.certificateOf(m.Name)
		sharer := slices.IndexFunc(target.Machines, func(other *topology.Machine) bool { return s.certificateOf(other.Name) == name })
		switch {
		case name == "":
			open = append(open, fmt.Errorf(advice, m.Name, "it has shown the cluster no certificate with a common name"))
		case sharer >= 0:
			open = append(open, fmt.Errorf(advice, m.Name, fmt.Sprintf("%s also has a certificate named %q", target.Machines[sharer].Name, name)))
		}
	}
	return errors.Join(open...)
}

// tellOfReusedNames names each machine that gets another name or address, and so may be a new box, if the old box's certificate cannot be shut out.
// The command does not fail for that, since it is a step in a shard's recovery.
func (s *session) tellOfReusedNames(target *topology.Cluster) {
	for _, m := range s.cluster.Machines {
		successor := cmp.Or(target.Machine(m.Name), target.MachineAt(m.AdminAddress))
		if s.client.Trust == nil || successor == nil || successor.Name == m.Name && successor.Host == m.Host {
			continue
		}
		if shutOut := successor.Name != m.Name && s.state.Certificates[m.Name] == successor.Name; !shutOut {
			s.say("whoever has the old key of %s keeps a peer's rights: if a box that has left may still have that key, replace the authority, as docs/security.md says", m.Name)
		}
	}
}

// certificateOf returns the common name that a machine last presented, or "" if that is not known.
func (s *session) certificateOf(machine string) string {
	return cmp.Or(s.supervisors[machine].Certificate, s.state.Certificates[machine])
}
