package front

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
)

// These are from section 2.2 of HAProxy's "The PROXY protocol", for its version 2. TestALoadBalancersWordForTheCallerIsPassedOn has such headers.
const (
	proxySignature               = "\r\n\r\n\x00\r\nQUIT\n"
	commandLocal, commandProxy   = 0x20, 0x21
	tcpOverIPv4, tcpOverIPv6     = 0x11, 0x21
	ipv4Bytes, ipv6Bytes         = 4, 16
	bytesOfPorts, mostProxyBytes = 4, 4 << 10 // the second is ours
)

var errProxyHeader = errors.New("the connection begins with neither TLS nor version 2 of the PROXY protocol")

// An opening reads the start of a connection, and takes off the header with which a load balancer may name the caller. No TLS record begins like one.
type opening struct {
	from io.Reader
	peer *Peer
	read bool
}

func (o *opening) Read(p []byte) (int, error) {
	n, err := o.from.Read(p)
	if o.read || n == 0 {
		return n, err
	}
	if o.read = true; p[0] != proxySignature[0] {
		return n, err
	}
	first := bytes.NewReader(p[:n])
	caller, err := readProxyHeader(io.MultiReader(first, o.from))
	if err != nil {
		return 0, err
	}
	if caller.IsValid() {
		o.peer.Behind = caller.Unmap().String()
	}
	if first.Len() == 0 {
		return o.from.Read(p)
	}
	return first.Read(p)
}

// readProxyHeader reads nothing past it. The address is not valid if the header has none.
func readProxyHeader(from io.Reader) (caller netip.Addr, err error) {
	var head struct {
		Signature       [len(proxySignature)]byte
		Command, Family uint8
		Length          uint16
	}
	if err := binary.Read(from, binary.BigEndian, &head); err != nil {
		return caller, err
	}
	if string(head.Signature[:]) != proxySignature || head.Command != commandLocal && head.Command != commandProxy || head.Length > mostProxyBytes {
		return caller, errProxyHeader
	}
	rest := make([]byte, head.Length)
	if _, err := io.ReadFull(from, rest); err != nil || head.Command == commandLocal {
		return caller, err
	}
	size := map[uint8]int{tcpOverIPv4: ipv4Bytes, tcpOverIPv6: ipv6Bytes}[head.Family]
	if size > 0 && len(rest) < 2*size+bytesOfPorts {
		return caller, errProxyHeader
	}
	caller, _ = netip.AddrFromSlice(rest[:size]) // the source comes first, and another family has none
	return caller, nil
}
