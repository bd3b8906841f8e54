package topology

import (
	"cmp"
	"net/netip"
	"slices"
)

const (
	fewestDefaultRouters = 2
	maxRouters           = 2048
	mainLane             = "main"
)

// defaultLanes gives each critical or bulk shard routers of its own, and
// puts the rest beside the unified port.
func (b *builder) defaultLanes() []laneEntry {
	var lanes []laneEntry
	rest := laneEntry{Name: mainLane, Unified: true}
	for _, shard := range b.cluster.Served() {
		switch {
		case shard.Class == Normal || shard.Name == mainLane:
			rest.Shards = append(rest.Shards, shard.Name)
		default:
			lanes = append(lanes, laneEntry{Name: shard.Name, Shards: []string{shard.Name}})
		}
	}
	return append(lanes, rest)
}

func (b *builder) addLanes() error {
	lanes := b.Lanes
	if len(lanes) == 0 {
		lanes = b.defaultLanes()
	}
	for i, e := range lanes {
		if err := b.addLane(path{"lanes", i}, e); err != nil {
			return err
		}
	}
	if len(b.cluster.Endpoints(nil)) == 0 {
		return b.errorf(path{"lanes"}, "no lane has `unified: true`, and a cluster needs a unified port")
	}
	return nil
}

func (b *builder) addLane(at path, e laneEntry) error {
	ports, err := b.lanePorts(at, e)
	if err != nil {
		return err
	}
	machines, err := b.candidates(at, e.Machines, runsRouters)
	class := cmp.Or(e.Class, laneClass(ports))
	err = cmp.Or(err, b.checkName(at.to("name"), e.Name), b.checkClass(at.to("class"), class),
		b.checkCount(at.to("routers"), e.Routers, maxRouters), b.checkLanePort(at, e), b.checkLaneNames(at, e))
	if err != nil {
		return err
	}
	for _, set := range b.routerSets(e, machines) {
		g := &group{class: class, candidates: set.candidates}
		for i := range set.count {
			r := &Router{ID: set.name + "-" + letters(i), Lane: e.Name, Class: class, Ports: slices.Clone(ports), Names: e.Names, firstPort: e.Port}
			r.ForApiserver = set.name != e.Name
			if b.cluster.routers[r.ID] != nil {
				return b.errorf(at.to("name"), "there are two lanes named %s", set.name)
			}
			b.cluster.Routers = append(b.cluster.Routers, r)
			b.cluster.routers[r.ID] = r
			g.members = append(g.members, member{r.ID, &r.Machine})
		}
		b.groups = append(b.groups, g)
	}
	return nil
}

func (b *builder) checkLanePort(at path, e laneEntry) error {
	if b.local { // it has been set aside, whatever the text says
		return nil
	}
	return b.checkCount(at.to("port"), e.Port, maxPort)
}

func (b *builder) checkLaneNames(at path, e laneEntry) error {
	for i, name := range e.Names {
		if _, err := netip.ParseAddr(name); err != nil && !hostPattern.MatchString(name) {
			return b.errorf(at.to("names", i), "%q is not a host name or IP address (a port goes in `port`)", name)
		}
	}
	if len(e.Names) > 0 && e.Port == 0 {
		return b.errorf(at.to("names"), "a lane with `names` needs a `port`, which its routers keep wherever they move")
	}
	return nil
}

func (b *builder) lanePorts(at path, e laneEntry) ([]Port, error) {
	var ports []Port
	if e.Unified {
		ports = append(ports, Port{})
	}
	for i, name := range e.Shards {
		shard := b.cluster.shards[name]
		if shard == nil || shard.Whole != nil {
			return nil, b.errorf(at.to("shards", i), "there is no shard named %q", name)
		}
		if slices.Contains(ports, Port{Shard: shard}) {
			return nil, b.errorf(at.to("shards", i), "the lane already serves %s", shard.Name)
		}
		ports = append(ports, Port{Shard: shard})
	}
	if len(ports) == 0 {
		return nil, b.errorf(at, "the lane %q serves nothing: give it `shards` or `unified: true`", e.Name)
	}
	return ports, nil
}

// laneClass is the class that all of a lane's shards share, or else normal.
func laneClass(ports []Port) Class {
	for _, port := range ports {
		if port.Shard == nil || port.Shard.Class != ports[0].Shard.Class {
			return Normal
		}
	}
	return ports[0].Shard.Class
}

// letters counts a, b, ... z, aa, ab, so that no router's ID can be a replica's.
func letters(i int) string {
	if i < 26 {
		return string(rune('a' + i))
	}
	return letters(i/26-1) + letters(i%26)
}
