package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"example.com/keyspace.git/internal/cluster/roster"
)

// An Edit changes a planned cluster file, whose top-level mapping is top and which loads as c.
type Edit func(top *yaml.Node, c *Cluster) error

// Plan returns the cluster file's text with an ID and the place of every
// process written into it, so that later changes move nothing by accident. It
// keeps the settings, the comments, and any ID and places already there. Then
// it makes each edit, and places what that leaves open.
func Plan(text []byte, edits ...Edit) ([]byte, error) {
	root, c, err := plan(text, nil)
	if err != nil {
		return nil, err
	}
	for _, edit := range edits {
		if err := edit(root.Content[0], c); err != nil {
			return nil, err
		}
		if text, err = encode(root); err != nil {
			return nil, err
		}
		// A port that the edit frees is still in use until its process has moved.
		if root, c, err = plan(text, c.Addresses()); err != nil {
			return nil, err
		}
	}
	return encode(root)
}

func plan(text []byte, reserved []string) (*yaml.Node, *Cluster, error) {
	s, err := decode(text, byHand)
	if err != nil {
		return nil, nil, err
	}
	s.reserved, s.Moving = reserved, moving{}
	c, err := build(s, "", nil)
	if err != nil {
		return nil, nil, err
	}
	top := s.root.Content[0]
	top.Kind, top.Tag, top.Style = yaml.MappingNode, "", 0
	unset(top, "moving") // the text may be a machine's copy, from the middle of a change
	return &s.root, c, cmp.Or(
		set(top, "id", cmp.Or(c.ID, NewID()), "Written by `keyspace plan`. The ID belongs to this cluster's data: never reuse it."),
		set(top, "placement", c.file.Placement, "The machine and port of every process. A replica also uses the next port."),
	)
}

func set(mapping *yaml.Node, key string, value any, comment string) error {
	_, node := child(mapping, key)
	if node == nil {
		node = &yaml.Node{}
		mapping.Content = append(mapping.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key, HeadComment: comment}, node)
	}
	return node.Encode(value)
}

func unset(mapping *yaml.Node, key string) {
	if label, _ := child(mapping, key); label != nil {
		i := slices.Index(mapping.Content, label)
		mapping.Content = slices.Delete(mapping.Content, i, i+2)
	}
}

// entries returns the content of the list or mapping under a key, if there is one.
func entries(mapping *yaml.Node, key string) []*yaml.Node {
	if _, node := child(mapping, key); node != nil {
		return node.Content
	}
	return nil
}

// SetGeneration records which state of the running cluster the file was written for.
func SetGeneration(generation int) Edit {
	return func(top *yaml.Node, _ *Cluster) error {
		return set(top, "generation", generation, "Raised by every change to the running cluster, so that an older copy of this file cannot undo one.")
	}
}

// SetRemoved records the machines that have left the cluster, but for those that the file lists.
func SetRemoved(names []string) Edit {
	return func(top *yaml.Node, c *Cluster) error {
		left := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return c.Machine(name) != nil })
		if slices.Equal(left, c.Removed) {
			return nil
		}
		return set(top, "removed", left, "Machines that have left. A cluster that is restored with this file refuses their certificates.")
	}
}

// A NewMachine is what a machine says of itself when it joins. Zero values stand for the defaults.
type NewMachine struct {
	Name, Address, Zone, Runs string
	Supervisor                string // the address at which that listens already
}

// AddMachine adds a machine with nothing placed on it, unless the file has it.
func AddMachine(m NewMachine) Edit {
	return func(top *yaml.Node, c *Cluster) error {
		if c.Machine(m.Name) != nil {
			return nil
		}
		places := maps.Clone(c.file.Placement)
		if m.Supervisor != "" {
			places[hostListener(m.Name)] = pinOf(roster.Place{Machine: m.Name, Address: m.Supervisor})
		}
		added := machineEntry{Name: m.Name, Address: m.Address, Zone: m.Zone, Runs: m.Runs}
		return cmp.Or(set(top, "machines", append(slices.Clip(c.file.Machines), added), ""), set(top, "placement", places, ""))
	}
}

// MoveReplica puts a replica on another machine.
func MoveReplica(id, to string) Edit {
	return func(top *yaml.Node, c *Cluster) error {
		r := c.Replica(id)
		if r == nil {
			return fmt.Errorf("the cluster has no replica %q", id)
		}
		if err := c.checkDestination(to); err != nil || r.Machine.Name == to {
			return err
		}
		_, placement := child(top, "placement")
		return set(placement, id, to, "")
	}
}

func (c *Cluster) checkDestination(name string) error {
	switch m := c.Machine(name); {
	case m == nil:
		return fmt.Errorf("%q is not in the file's machines: add it, and start `keyspace host` there", name)
	case m.runs == runsNothing:
		return fmt.Errorf("%s is drained: remove its `runs: nothing` first", name)
	}
	return nil
}

// Drain leaves a machine in the cluster with nothing to run. Its processes go to the machines that are not dead, if they can.
func Drain(machine string, dead ...string) Edit {
	return func(top *yaml.Node, c *Cluster) error {
		i, listed := slices.Index(c.Machines, c.Machine(machine)), entries(top, "machines")
		if i < 0 || i >= len(listed) {
			return fmt.Errorf("%q is not in the file's machines", machine)
		}
		detach(top, listed[i])
		if listed[i].Kind == yaml.ScalarNode {
			if err := listed[i].Encode(machineEntry{Name: machine}); err != nil {
				return err
			}
		}
		s := &source{file: c.file, reserved: c.Addresses(), dead: dead}
		s.Machines = slices.Clone(s.Machines)
		s.Machines[i].Runs = runsNothing
		drained, err := build(s, "", nil)
		if err != nil {
			return err
		}
		return cmp.Or(set(listed[i], "runs", runsNothing, ""), set(top, "placement", drained.file.Placement, ""))
	}
}

// detach lets a node be changed or removed without touching what refers to it. Its first alias becomes a copy, with the anchor.
func detach(within, node *yaml.Node) {
	for _, inner := range within.Content {
		if inner.Alias == node && node.Anchor != "" {
			*inner, node.Anchor = *clone(node), ""
		}
		detach(inner, node)
	}
}

func clone(node *yaml.Node) *yaml.Node {
	copied := *node
	copied.Content = nil
	for _, inner := range node.Content {
		copied.Content = append(copied.Content, clone(inner))
	}
	return &copied
}

// ReplaceMachine gives all that one machine runs to another, which may be a spare, and drops the
// first from the file. If it is gone already, nothing changes.
func ReplaceMachine(old, replacement string) Edit {
	return func(top *yaml.Node, c *Cluster) error {
		i := slices.Index(c.Machines, c.Machine(old))
		spare := slices.IndexFunc(c.Machines, func(m *Machine) bool { return m.Name == replacement && m.runs == runsNothing })
		if err := c.checkDestination(replacement); err != nil && spare < 0 {
			return err
		} else if i < 0 {
			return nil
		}
		if old == replacement {
			return fmt.Errorf("%s cannot replace itself: a machine with a new disk only needs `keyspace host` started", old)
		}
		if slices.Contains(c.Apiservers(), c.Machine(old)) && !c.Machine(replacement).apiserver {
			return fmt.Errorf("%s has routers for an apiserver: give %s `apiserver: true` too, or drain %[1]s first", old, replacement)
		}
		_, machines := child(top, "machines")
		if spare >= 0 { // it takes over the old one's part, whatever it may inherit from an anchor
			entry := c.file.Machines[spare]
			entry.Runs = c.Machines[i].runs
			detach(top, machines.Content[spare])
			if err := machines.Content[spare].Encode(entry); err != nil {
				return err
			}
			machines.Content[spare].Style = yaml.FlowStyle
		}
		detach(top, machines.Content[i])
		machines.Content = slices.Delete(machines.Content, i, i+1)
		for _, entry := range slices.Concat(entries(top, "shards"), entries(top, "lanes")) {
			for _, name := range entries(entry, "machines") {
				if name.Value == old {
					name.Value = replacement
				}
			}
		}
		places := map[string]string{}
		for name, place := range c.file.Placement {
			if strings.HasPrefix(place, old+":") {
				place = replacement
			}
			places[name] = place
		}
		delete(places, hostListener(old))
		c.dropOwnRouters(places, c.Machine(old))
		return set(top, "placement", places, "")
	}
}
