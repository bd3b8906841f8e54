package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// A pin is an entry of the file's placement: "machine" or "machine:port".
type pin struct {
	machine *Machine
	port    int // 0 if left to be chosen
}

// A listener is one or two consecutive ports of a process.
type listener struct {
	name      string // its key in the placement
	machine   *Machine
	addresses []*string // the fields to fill in
}

func (b *builder) readPins() (map[string]pin, error) {
	pins := map[string]pin{}
	for _, name := range slices.Sorted(maps.Keys(b.Placement)) {
		p, err := b.readPin(path{"placement", name}, name, b.Placement[name])
		if b.isSurplus(name) || b.isOfNoStripe(name) || b.isOfNoMachine(name) || b.loose[name] != "" {
			continue
		} else if err != nil {
			return nil, err
		}
		if p.machine.runs != runsNothing || name == hostListener(p.machine.Name) {
			pins[name] = p
		}
	}
	return pins, nil
}

// isOfNoMachine reports whether an entry is the supervisor's of a machine that has been deleted from the file.
// That is all that a drained machine has, so it can leave without an edit of the placement.
func (b *builder) isOfNoMachine(name string) bool {
	machine, _, _ := strings.Cut(b.Placement[name], ":")
	return b.cluster.machines[machine] == nil && name == hostListener(machine)
}

func (b *builder) readPin(at path, name, place string) (pin, error) {
	machine, port, hasPort := strings.Cut(place, ":")
	p := pin{machine: b.cluster.machines[machine]}
	if p.machine == nil {
		return p, b.errorf(at, "%q is placed on %q, which is not in machines: drain or replace a machine before you delete it", name, machine)
	}
	if hasPort {
		n, err := strconv.ParseUint(port, 10, 16)
		if err != nil || n == 0 {
			return p, b.errorf(at, "%q is not a port", port)
		}
		p.port = int(n)
	}
	return p, nil
}

// listeners lists every port in the order in which free ones are handed out:
// those for clients first, so that a machine's first port is a unified one.
func (c *Cluster) listeners() []listener {
	var unified, shardPorts, internal []listener
	for _, r := range c.Routers {
		for i := range r.Ports {
			port := &r.Ports[i]
			if l := (listener{portListener(r, *port), r.Machine, []*string{&port.Address}}); port.Shard == nil {
				unified = append(unified, l)
			} else {
				shardPorts = append(shardPorts, l)
			}
		}
		internal = append(internal, listener{r.ID, r.Machine, []*string{&r.AdminAddress}})
	}
	for _, shard := range c.Shards {
		for _, r := range shard.Replicas {
			internal = append(internal, listener{r.ID, r.Machine, []*string{&r.Address, &r.AdminAddress}})
		}
	}
	for _, m := range c.Machines {
		internal = append(internal, listener{hostListener(m.Name), m, []*string{&m.AdminAddress}})
	}
	return slices.Concat(unified, shardPorts, internal)
}

func hostListener(machine string) string { return "host/" + machine }

// Addresses returns every address on which the cluster's processes listen.
func (c *Cluster) Addresses() []string {
	var addresses []string
	for _, l := range c.listeners() {
		for _, address := range l.addresses {
			addresses = append(addresses, *address)
		}
	}
	return addresses
}

// A portBook says which listener holds each address. Machines that share a
// host, as they do on loopback, thereby share its ports.
type portBook map[string]string

// holder returns who holds any of the ports that l would take from port on.
func (book portBook) holder(l listener, port int) (name string) {
	for i := range l.addresses {
		name = cmp.Or(name, book[l.machine.address(port+i)])
	}
	return name
}

// pinLanePorts gives the routers of a lane with a `port` the same ports on every machine. It
// returns those, which no other process gets anywhere, since a router may move there.
func (b *builder) pinLanePorts(pins map[string]pin) map[int]bool {
	taken := map[int]bool{}
	for _, r := range b.cluster.Routers {
		for i := 0; i < len(r.Ports) && r.firstPort != 0; i++ {
			pins[portListener(r, r.Ports[i])], taken[r.firstPort+i] = pin{r.Machine, r.firstPort + i}, true
		}
	}
	return taken
}

func portListener(r *Router, p Port) string {
	if p.Shard == nil {
		return r.ID + "/unified"
	}
	return r.ID + "/" + p.Shard.Name
}

// assignPorts gives every listener its pinned port or the lowest free one, and
// records the finished placement in the cluster.
func (b *builder) assignPorts(pins map[string]pin) error {
	book, placement := portBook{}, map[string]string{}
	ofLanes := b.pinLanePorts(pins)
	listeners := b.cluster.listeners()
	slices.SortStableFunc(listeners, func(x, y listener) int { // pinned ports first
		return cmp.Compare(min(pins[y.name].port, 1), min(pins[x.name].port, 1))
	})
	reserved := portBook{}
	for _, address := range b.reserved {
		reserved[address] = "reserved"
	}
	next := map[*Machine]int{}
	for _, l := range listeners {
		at, p := path{"placement", l.name}, pins[l.name]
		if p.machine != nil && p.machine != l.machine {
			return b.errorf(at, "%s is on %s, and belongs on %s", l.name, p.machine.Name, l.machine.Name)
		}
		if p.port == 0 {
			at = path{"port"}
			for p.port = max(next[l.machine], l.machine.firstPort); book.holder(l, p.port)+reserved.holder(l, p.port) != "" || ofLanes[p.port] || ofLanes[p.port+len(l.addresses)-1]; {
				p.port++
			}
			next[l.machine] = p.port
		}
		if other := book.holder(l, p.port); other != "" {
			return b.errorf(at, "%s and %s need the same port (a replica uses two in a row)", other, l.name)
		}
		if p.port+len(l.addresses)-1 > maxPort {
			return b.errorf(at, "the ports of %s would pass %d", l.machine.Name, maxPort)
		}
		for i, address := range l.addresses {
			*address = l.machine.address(p.port + i)
			book[*address] = l.name
		}
		placement[l.name] = l.machine.Name + ":" + strconv.Itoa(p.port)
	}
	for _, name := range slices.Sorted(maps.Keys(pins)) {
		if placement[name] == "" {
			err := b.errorf(path{"placement", name}, "the cluster has no replica, router or router port named %q", name)
			if shard, _, _ := strings.Cut(name, "-"); standardResources[shard] != "" && b.cluster.Shard(shard) == nil {
				return fmt.Errorf("%w: a `shards` list replaces the standard one, so it must name %s too", err, shard)
			}
			return err
		}
	}
	b.cluster.file = b.file
	b.cluster.file.Placement = placement
	b.cluster.file.Removed = nil // the catalog has it
	b.cluster.pins = pins
	return nil
}
