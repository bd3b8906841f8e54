package router

import (
	"fmt"

	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/trust"
)

// A clientOf a connection is a traffic.Client.
type clientOf rpc.Peer

func (c *clientOf) Name() string    { return trust.Identity(c.TLS) }
func (c *clientOf) Address() string { return fmt.Sprint(c.Remote) }
