package change

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// settleTime lets a client that is connecting, or a probe that is passing, finish.
const settleTime = 2 * time.Second

// countTimeout lets a supervisor go through every socket of a busy machine.
const countTimeout = 15 * time.Second

// A service is one shard's ports on all routers, or the unified ones, as a change leaves them.
type service struct {
	name                   string
	staying, leaving, come []listener
}

type listener struct {
	*topology.Router
	address string
}

// changedServices returns those that gain or lose an address.
func changedServices(now, target *topology.Cluster) []*service {
	before, after := listenersOf(now), listenersOf(target)
	var changed []*service
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after)))))) {
		s := &service{name: name}
		for _, l := range before[name] {
			if l.among(after[name]) {
				s.staying = append(s.staying, l)
			} else {
				s.leaving = append(s.leaving, l)
			}
		}
		s.come = slices.DeleteFunc(after[name], func(l listener) bool { return l.among(before[name]) })
		if len(s.leaving)+len(s.come) > 0 {
			changed = append(changed, s)
		}
	}
	return changed
}

func listenersOf(c *topology.Cluster) map[string][]listener {
	all := map[string][]listener{}
	for _, r := range c.Routers {
		for _, port := range r.Ports {
			name := "the unified port"
			if port.Shard != nil {
				name = port.Shard.Name
			}
			all[name] = append(all[name], listener{r, port.Address})
		}
	}
	return all
}

func (l listener) among(others []listener) bool {
	return slices.ContainsFunc(others, func(other listener) bool { return other.address == l.address })
}

// reviewEndpoints says which endpoints a change would alter, and who uses those that go. It objects if that cuts a client off.
func (s *session) reviewEndpoints(ctx context.Context, target *topology.Cluster) error {
	var objections []error
	for _, service := range changedServices(s.cluster, target) {
		for _, l := range service.come {
			s.say("%s gets the endpoint %s", service.name, l.address)
		}
		open := s.connections(ctx, service.leaving)
		for _, l := range service.leaving {
			clients, known := open[l.address]
			switch {
			case !known:
				s.say("%s loses the endpoint %s, whose machine does not say who uses it", service.name, l.address)
			case len(clients) == 0:
				s.say("%s loses the endpoint %s, which has no client", service.name, l.address)
			default:
				s.say("%s loses the endpoint %s, which has clients on %s", service.name, l.address, nameClients(clients))
			}
		}
		objections = append(objections, s.await(ctx, settleTime, func() error { return s.checkStranded(ctx, service) }))
	}
	return errors.Join(objections...)
}

// checkStranded relies on etcd's client, which keeps one connection to each endpoint that it
// was given. So a machine with more connections to one that goes than to all that stay has a client that knows no other.
func (s *session) checkStranded(ctx context.Context, service *service) error {
	open := s.connections(ctx, slices.Concat(service.leaving, service.staying))
	stranded := map[netip.Addr]int{}
	for _, l := range service.leaving {
		if service.reachedByName(ctx, l) {
			continue
		}
		if _, known := open[l.address]; !known && s.answers(ctx, l.Router) {
			return fmt.Errorf("%s still serves %s, and the supervisor on %s does not say to whom: start or restart `keyspace host` there", l.ID, service.name, l.Machine.Name)
		}
		for client, count := range open[l.address] {
			for _, other := range service.staying {
				count -= open[other.address][client]
			}
			if count > 0 {
				stranded[client] = max(stranded[client], count)
			}
		}
	}
	if len(stranded) == 0 {
		return nil
	}
	return fmt.Errorf("clients on %s use no endpoint of %s that stays. First give them the endpoints that `keyspace kube-flags` prints now, "+
		"moving one router at a time; or, if its lane has `names`, point one at a router that will run", nameClients(stranded), service.name)
}

func (s *session) answers(ctx context.Context, r *topology.Router) bool {
	_, err := s.client.Report(ctx, r.ID, r.AdminAddress)
	return err == nil
}

// reachedByName reports whether a name of l's lane leads on to a router afterwards. An address that is no leaving router's counts, as a load balancer's.
func (s *service) reachedByName(ctx context.Context, l listener) bool {
	resolve := func(name string) []netip.Addr {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", name) // one that does not resolve leads nowhere
		for i := range ips {
			ips[i] = ips[i].Unmap()
		}
		return ips
	}
	var dead []netip.Addr
	for _, leaving := range s.leaving {
		dead = append(dead, resolve(leaving.Machine.Host)...)
	}
	port := topology.Port{Address: l.address}.Number()
	return slices.ContainsFunc(l.Names, func(name string) bool {
		served := func(other listener) bool {
			return other.Lane == l.Lane && topology.Port{Address: other.address}.Number() == port
		}
		return slices.ContainsFunc(slices.Concat(s.staying, s.come), served) &&
			slices.ContainsFunc(resolve(name), func(ip netip.Addr) bool { return !slices.Contains(dead, ip) })
	})
}

// connections has an entry for each listener whose machine has answered.
func (s *session) connections(ctx context.Context, listeners []listener) adminapi.Connections {
	all, asked := adminapi.Connections{}, map[string]adminapi.Connections{}
	for _, l := range listeners {
		name := l.Machine.Name
		if _, done := asked[name]; !done && s.runs(name) {
			var open adminapi.Connections
			counting, cancel := context.WithTimeout(ctx, countTimeout)
			_ = s.client.Get(counting, s.supervisor(name), "/connections", &open) // nil if it does not say
			cancel()
			asked[name] = open
		}
		if asked[name] != nil {
			all[l.address] = asked[name][l.address]
		}
	}
	return all
}

func nameClients(clients map[netip.Addr]int) string {
	const most = 8
	var names []string
	for _, ip := range slices.SortedFunc(maps.Keys(clients), func(a, b netip.Addr) int { return cmp.Or(clients[b]-clients[a], a.Compare(b)) }) {
		if len(names) == most {
			return fmt.Sprintf("%s and %d more machines", strings.Join(names, ", "), len(clients)-most)
		}
		names = append(names, fmt.Sprintf("%s (%d)", ip, clients[ip]))
	}
	return strings.Join(names, ", ")
}

// hasNewEndpoints reports whether clients reach a router otherwise than by an earlier file.
func hasNewEndpoints(before *topology.Cluster, r *topology.Router) bool {
	old := before.Router(r.ID)
	return old == nil || !slices.Equal(old.Endpoints(old.Ports[0]), r.Endpoints(r.Ports[0]))
}

// checkCertified fails if clients would refuse a router at a new endpoint. Machines do not check each other's addresses, so nothing else shows that.
func (s *session) checkCertified(ctx context.Context, before *topology.Cluster) error {
	var problems []error
	for _, r := range s.cluster.Routers {
		var status adminapi.RouterStatus
		if s.client.Trust == nil || !hasNewEndpoints(before, r) || s.ask(ctx, r.AdminAddress, "/status", &status) != nil {
			continue
		}
		if status.Machine = r.Machine.Name; status.CertificateProblem() != "" {
			problems = append(problems, errors.New("the change is made, but "+status.CertificateProblem()))
		}
	}
	return errors.Join(problems...)
}
