package host

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

// localPorts is the size of the range that a cluster on loopback may use.
const localPorts = 200

// ReservePorts finds a free range of loopback ports for a cluster. It listens
// on the last one, which no cluster uses, until reservation is closed: that
// keeps other callers away, also while the cluster is stopped.
func ReservePorts() (first int, reservation io.Closer, err error) {
	const lowest, ranges = 10_000, 110 // all of five digits, and below any port that the kernel gives to outgoing connections
	for _, n := range rand.Perm(ranges) {
		first = lowest + n*localPorts
		if reservation, err = net.Listen("tcp", loopbackAddress(first+localPorts-1)); err != nil {
			continue
		}
		for port := first; port < first+localPorts-1 && err == nil; port++ {
			err = checkFree(loopbackAddress(port))
		}
		if err == nil {
			return first, reservation, nil
		}
		err = errors.Join(err, reservation.Close())
	}
	return 0, nil, fmt.Errorf("no range of %d ports is free: %w", localPorts, err)
}

func loopbackAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func checkFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// awaitFree is checkFree, but gives a predecessor that was just killed until a deadline to let the port go.
// Its lock does not tell when that is: the kernel frees that first, and an emptied directory has none.
func awaitFree(address string, deadline time.Time) error {
	for ; ; time.Sleep(lockPoll) {
		if err := checkFree(address); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return err
		}
	}
}

// checkOwnName refuses a machine that would listen on loopback while the others are elsewhere. Debian and Ubuntu
// give a machine's own name such an address. resolve must choose among a name's addresses as net.Listen does.
func checkOwnName(c *topology.Cluster, self *topology.Machine, resolve func(network, host string) (*net.IPAddr, error)) error {
	const mostAsked = 3
	own, err := resolve("ip", self.Host)
	if err != nil || !own.IP.IsLoopback() {
		return nil //nolint:nilerr // listening reports it
	}
	for _, m := range c.Machines[:min(len(c.Machines), mostAsked)] {
		if other, err := resolve("ip", m.Host); err == nil && !other.IP.IsLoopback() {
			return fmt.Errorf("on this machine %s resolves to %s, a loopback address at which %s could not reach it: "+
				"correct that line of /etc/hosts, or give the machine's IP address as its `address` in the cluster file", self.Host, own, m.Name)
		}
	}
	return nil
}

func (l *Local) checkPortsFree() error {
	s, deadline := &l.site, time.Now().Add(lockTimeout)
	for _, m := range slices.DeleteFunc(s.processes(), l.inherited.has) {
		if l.misplaced != "" || l.unconfirmed {
			break
		}
		addresses := []string{m.AdminAddress}
		if m.Kind == topology.ReplicaKind {
			addresses = append(addresses, m.Shard.Member(m.Member).Address)
		} else {
			for _, port := range s.cluster.Router(m.ID).Ports {
				addresses = append(addresses, port.Address)
			}
		}
		for _, address := range addresses {
			if err := awaitFree(address, deadline); err != nil {
				return fmt.Errorf("%s cannot have its port: %w", m.ID, err)
			}
		}
	}
	for _, address := range l.addresses() {
		if err := awaitFree(address, deadline); err != nil {
			return fmt.Errorf("the supervisor cannot have its port: %w", err)
		}
	}
	return nil
}
