package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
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
	s.reserved = reserved
	c, err := build(s, "", nil)
	if err != nil {
		return nil, nil, err
	}
	top := s.root.Content[0]
	top.Kind, top.Tag, top.Style = yaml.MappingNode, "", 0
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

// Drain leaves a machine in the cluster with nothing to run.
func Drain(machine string) Edit {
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
		return set(listed[i], "runs", runsNothing, "")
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

// ReplaceMachine gives all that one machine runs to another, and drops the
// first from the file. If it is gone already, nothing changes.
func ReplaceMachine(old, replacement string) Edit {
	return func(top *yaml.Node, c *Cluster) error {
		i := slices.Index(c.Machines, c.Machine(old))
		if err := c.checkDestination(replacement); err != nil || i < 0 {
			return err
		}
		if old == replacement {
			return fmt.Errorf("%s cannot replace itself: a machine with a new disk only needs `keyspace host` started", old)
		}
		if slices.Contains(c.Apiservers(), c.Machine(old)) && !c.Machine(replacement).apiserver {
			return fmt.Errorf("%s has routers for an apiserver: give %s `apiserver: true` too, or drain %[1]s first", old, replacement)
		}
		_, machines := child(top, "machines")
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

// Toward returns a step from c to target: target in every way, except that
// replicas stay where c has them unless they are in moving. It has the machines
// of both, so that one which is leaving can still be told what to stop.
func (c *Cluster) Toward(target *Cluster, moving []*Replica) (*Cluster, error) {
	s := &source{file: target.file}
	s.Placement = map[string]string{}
	stillUsed := map[string]bool{}
	for name, place := range target.file.Placement {
		if r := target.replicas[name]; r != nil && c.replicas[name] != nil && !slices.Contains(moving, r) && c.replicas[name].Machine.Name != r.Machine.Name {
			place, stillUsed[c.replicas[name].Machine.Name] = c.file.Placement[name], true
		}
		s.Placement[name] = place
	}
	s.Machines = slices.Clone(s.Machines)
	for _, m := range c.file.Machines {
		if target.machines[m.Name] == nil {
			m.Apiserver = false // target has no routers there
			s.Machines = append(s.Machines, m)
			s.Placement[hostListener(m.Name)] = c.file.Placement[hostListener(m.Name)]
		}
	}
	for i, m := range s.Machines {
		if stillUsed[m.Name] && m.Runs == runsNothing {
			s.Machines[i].Runs, s.Machines[i].Apiserver = "", false // it keeps its replicas, and gets no routers
		}
	}
	return build(s, "", nil)
}
