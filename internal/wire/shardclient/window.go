package shardclient

import "example.com/keyspace.git/internal/cluster/admission"

// Enter gives a router's get its place in the window that it shares with the writes.
func (c *Client) Enter(t admission.Ticket) admission.Place { return c.writer.Enter(t) }

// Window returns the size of that window while a flood fills it, or else math.MaxInt.
func (c *Client) Window() int { return c.writer.Window(c.now()) }

// CountShedGet takes a get that a router has refused for want of a turn.
func (c *Client) CountShedGet(t admission.Ticket) { c.writer.CountShedGet(t, c.now()) }
