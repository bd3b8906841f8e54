package host

import (
	"errors"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"slices"

	"example.com/keyspace.git/internal/host/adminapi"

	"github.com/prometheus/procfs"
)

const tcpEstablished = 1

// showConnections asks the kernel, so that it costs routers nothing and is right for one that hangs.
func (l *Local) showConnections(r *http.Request) (any, error) {
	now := l.standing.Load().site
	ports := map[netip.AddrPort]string{}
	for _, router := range now.cluster.Routers {
		for _, port := range router.Ports {
			if !now.runs(router.Machine) {
				continue
			}
			ips, err := net.DefaultResolver.LookupNetIP(r.Context(), "ip", router.Machine.Host)
			if err != nil {
				return nil, err
			}
			for _, ip := range ips {
				ports[netip.AddrPortFrom(ip.Unmap(), uint16(port.Number()))] = port.Address
			}
		}
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	v4, err := proc.NetTCP() //nolint:staticcheck // netlink is faster, and this runs once for each change
	if err != nil {
		return nil, err
	}
	v6, err := proc.NetTCP6()                          //nolint:staticcheck // likewise
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // IPv6 may be off
		return nil, err
	}
	open := adminapi.Connections{}
	for _, socket := range slices.Concat(v4, v6) {
		local, _ := netip.AddrFromSlice(socket.LocalAddr)
		remote, _ := netip.AddrFromSlice(socket.RemAddr)
		if address := ports[netip.AddrPortFrom(local.Unmap(), uint16(socket.LocalPort))]; address != "" && socket.St == tcpEstablished {
			if open[address] == nil {
				open[address] = map[netip.Addr]int{}
			}
			open[address][remote.Unmap()]++
		}
	}
	return open, nil
}
