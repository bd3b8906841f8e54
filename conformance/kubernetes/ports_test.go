package kubernetes

import (
	"io"
	"strconv"
	"sync"
	"testing"

	"example.com/keyspace.git/internal/host"
)

// ports are reserved until the process ends. The kernel could give a port of its own choice to another socket before a server has started.
var ports struct {
	sync.Mutex
	next, end    int
	reservations []io.Closer
}

func freePort(t *testing.T) string {
	const usable = 190 // of each range
	ports.Lock()
	defer ports.Unlock()
	if ports.next == ports.end {
		first, reservation, err := host.ReservePorts()
		must(t, err)
		ports.next, ports.end, ports.reservations = first, first+usable, append(ports.reservations, reservation)
	}
	ports.next++
	return strconv.Itoa(ports.next)
}
