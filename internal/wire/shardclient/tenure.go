package shardclient

import (
	"cmp"
	"context"
)

// A Tenure is a router's place in its cluster, which may have dropped it without its machine's knowledge.
type Tenure interface {
	// Name is what replicas are told.
	Name() string
	// Refused takes a replica's reason for turning the router away.
	Refused(error)
	// Outdate notes that a shard which the router serves has turned it away for its layout.
	Outdate()
	// HearLeader notes a beacon from a leader that commits.
	HearLeader()
	// Holds reports whether the router's rules are recent enough for a read that needs no leader.
	Holds() bool
	// Await reports whether the router may open a connection for reads. It waits while that is in doubt.
	Await(context.Context) bool
}

// nameless is the Tenure of a command or a replica.
type nameless struct{}

func (nameless) Name() string               { return "" }
func (nameless) Refused(error)              {}
func (nameless) Outdate()                   {}
func (nameless) HearLeader()                {}
func (nameless) Holds() bool                { return true }
func (nameless) Await(context.Context) bool { return true }

func (c *Client) tenure() Tenure { return cmp.Or[Tenure](c.options.Tenure, nameless{}) }

// hasOneReplica reports whether the group's leader needs nobody. It may be cut off along with the router, so its beacons
// confirm nothing. Nor does a read from it need that, since it would answer a linearizable one all the same.
func (c *Client) hasOneReplica() bool { return len(c.options.Shard.Members()) == 1 }
