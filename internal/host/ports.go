package host

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"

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

func (s *site) checkPortsFree() error {
	for _, m := range s.processes() {
		addresses := []string{m.AdminAddress}
		if m.Kind == topology.ReplicaKind {
			addresses = append(addresses, s.cluster.Replica(m.ID).Address)
		} else {
			for _, port := range s.cluster.Router(m.ID).Ports {
				addresses = append(addresses, port.Address)
			}
		}
		for _, address := range addresses {
			if err := checkFree(address); err != nil {
				return fmt.Errorf("%s cannot have its port: %w", m.ID, err)
			}
		}
	}
	return nil
}
