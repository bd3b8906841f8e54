package topology

import (
	"maps"
	"slices"

	"go.yaml.in/yaml/v3"
)

// An operator's file knows nothing of what healing has moved, or of the ports of stripes that it drops.
// So what it leaves open can be placed only beside the running cluster.

// PlanBeside returns an operator's file with some processes moved to where a running cluster has them.
// What the file adds or moves gets no port that is in use there, and is left to no dead machine that it can do without. The text stays as it is, if that changes nothing.
func PlanBeside(text []byte, running *Cluster, moved, dead []string) ([]byte, error) {
	root, c, err := plan(text, nil)
	if err != nil {
		return nil, err
	}
	placed, err := c.beside(running, moved, dead)
	if err != nil {
		return nil, err
	}
	if maps.Equal(placed.file.Placement, c.file.Placement) {
		return text, nil
	}
	if err := set(root.Content[0], "placement", placed.file.Placement, ""); err != nil {
		return nil, err
	}
	return encode(root)
}

func (c *Cluster) beside(running *Cluster, moved, dead []string) (*Cluster, error) {
	s := &source{file: c.file, reserved: running.Addresses(), loose: Pins{}, dead: dead}
	s.Placement = maps.Clone(s.Placement)
	for name := range c.file.Placement {
		r, machine := c.replicas[name], c.WantedOn(name)
		switch own := c.pins[name]; {
		case running.WantedOn(name) == machine:
			if r != nil && own.port == 0 && c.Generation < running.Generation { // an earlier command gave it a port, and could not save that
				s.Placement[name] = running.file.Placement[name]
			}
		case name == hostListener(machine), running.ReplicaOn(name, machine) != nil: // it listens already
		case own.machine == nil && (moved != nil || slices.Contains(dead, machine)):
			s.loose[name] = machine
		case moved != nil && own.port == 0, r != nil && (slices.Contains(s.reserved, r.Address) || slices.Contains(s.reserved, r.AdminAddress)) && running.Machine(machine) != nil:
			s.Placement[name] = machine
		}
	}
	for _, id := range moved {
		c.repin(s.Placement, id, running.PinsOf(id))
		for name := range c.PinsOf(id) {
			delete(s.loose, name)
		}
	}
	return build(s, "", nil)
}

// HasPinnedPort reports whether the file's own placement gives a process a port, as every entry does that a command has written.
func (c *Cluster) HasPinnedPort(id string) bool { return c.pins[id].port != 0 }

// SetPlaces records where a running cluster has the file's processes, which healing may have moved during a change.
func SetPlaces(running *Cluster) Edit {
	return func(top *yaml.Node, c *Cluster) error {
		var known []string
		for _, p := range c.Processes() {
			if c.Machine(running.WantedOn(p.ID)) != nil {
				known = append(known, p.ID)
			}
		}
		placed, err := c.beside(running, known, nil)
		if err != nil {
			return err
		}
		return set(top, "placement", placed.file.Placement, "")
	}
}
