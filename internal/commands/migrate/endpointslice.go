package migrate

import (
	"bytes"
	"net"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
)

// Kubernetes' field numbers. The program links none of its packages.
const (
	envelopeObject    = 2
	sliceEndpoints    = 2
	slicePorts        = 3
	endpointAddresses = 1
	portNumber        = 3
)

// addressesIn returns those of a stored EndpointSlice, or none if it is not plain protobuf.
func addressesIn(stored []byte) (addresses []string) {
	envelope, plain := bytes.CutPrefix(stored, []byte("k8s\x00"))
	if !plain {
		return nil
	}
	for _, host := range valuesAt(envelope, envelopeObject, sliceEndpoints, endpointAddresses) {
		for _, encoded := range valuesAt(envelope, envelopeObject, slicePorts, portNumber) {
			port, _ := protowire.ConsumeVarint(encoded)
			addresses = append(addresses, net.JoinHostPort(string(host), strconv.FormatUint(port, 10)))
		}
	}
	return addresses
}

// valuesAt returns the values at a path of fields, up to any that is malformed. Numbers stay encoded.
func valuesAt(message []byte, path ...protowire.Number) (values [][]byte) {
	if len(path) == 0 {
		return [][]byte{message}
	}
	for {
		number, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			return values
		}
		_, _, tagSize := protowire.ConsumeTag(message)
		value := message[tagSize:size]
		if kind == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		if message = message[size:]; number == path[0] {
			values = append(values, valuesAt(value, path[1:]...)...)
		}
	}
}
