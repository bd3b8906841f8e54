package rpc

import "strings"

// A Library is the gRPC library that a client uses, as its user-agent header says.
// They differ in the order of their frames, and the etcd clients on top of them in which answers they understand.
type Library uint8

const (
	UnknownLibrary Library = iota
	// GoLibrary is grpc-go, or this package's Conn. Both write frames in the order in which they came about,
	// so a call that has been given up is reset ahead of the answer to any later ping.
	GoLibrary
	NodeLibrary
)

const (
	ownUserAgent = "keyspace-rpc"
	grpcGoAgent  = "grpc-go/"
)

// libraryOf reads a user-agent header, in which a program may have put its own name before the library's.
func libraryOf(userAgent string) Library {
	if userAgent == ownUserAgent || strings.HasPrefix(userAgent, grpcGoAgent) {
		return GoLibrary // most calls, so they are not made to pay for the search
	}
	for product := range strings.SplitSeq(userAgent, " ") {
		switch {
		case strings.HasPrefix(product, grpcGoAgent):
			return GoLibrary
		case strings.HasPrefix(product, "grpc-node-js/"):
			return NodeLibrary
		}
	}
	return UnknownLibrary
}
