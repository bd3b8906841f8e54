package clerk

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/adminserver"
)

const messageTimeout = 3 * time.Second

type envelope struct {
	catalog.Message
	Cluster string `json:"cluster"`
	Epoch   uint64 `json:"epoch"`   // of the sender's lineage
	Address string `json:"address"` // the sender's
}

type receipt struct {
	catalog.Reply
	Certificate string `json:"certificate,omitempty"`
	Vitals      Vitals `json:"vitals,omitzero"`
}

// addressesOf returns where a machine's supervisor may be: by a file of the catalog's, and by the machine's own.
func (c *Clerk) addressesOf(file *topology.Cluster, name string) (addresses []string) {
	for _, m := range []*topology.Machine{file.Machine(name), c.Own.Machine(name)} {
		if m != nil {
			addresses = append(addresses, m.AdminAddress)
		}
	}
	return slices.Compact(addresses)
}

// exchange sends one message, and gives the node its outcome.
func (c *Clerk) exchange(ctx context.Context, from Copy, m catalog.Message) {
	answer, err := c.send(ctx, from, envelope{m, from.State.Cluster, from.Lineage.Epoch, c.Address})
	c.do(func(now time.Duration) {
		if delete(c.refusals, m.To); adminapi.StatusOf(err) == http.StatusConflict || err != nil && m.To == m.From {
			c.refusals[m.To] = adminapi.ReasonOf(err).Error()
		}
		if err != nil {
			c.node.Hear(now, m, nil)
			return
		}
		if c.node.Hear(now, m, &answer.Reply); !answer.Stranger {
			c.certificates[m.To], c.charts[m.To] = answer.Certificate, answer.Vitals
		}
	})
}

func (c *Clerk) send(ctx context.Context, from Copy, e envelope) (answer receipt, err error) {
	if e.To == e.From {
		return c.receive(e)
	}
	for _, address := range c.addressesOf(from.Cluster, e.To) {
		sending, cancel := context.WithTimeout(ctx, messageTimeout)
		err = c.Client.Post(sending, address, "/catalog/message", e, &answer)
		if cancel(); err == nil {
			break
		}
	}
	return answer, err
}

func (c *Clerk) serveMessage(r *http.Request) (any, error) {
	var e envelope
	if err := adminserver.Decode(r, &e); err != nil {
		return nil, err
	}
	if e.Cluster != c.Own.ID {
		return nil, fmt.Errorf("this is a machine of the cluster with id %s", c.Own.ID)
	}
	return c.receive(e)
}

func (c *Clerk) receive(e envelope) (answer receipt, err error) {
	c.do(func(now time.Duration) {
		answer.Vitals = c.ownVitals
		if answer.Reply = c.node.Answer(now, e.Message); c.node.Leader(now) == e.From && !answer.Stranger {
			c.leaderAddress = e.Address
		}
	})
	if answer.Stranger && e.Revision > 0 {
		c.Claimed(e.Address, catalog.Lineage{ID: e.Lineage, Epoch: e.Epoch})
	}
	answer.Certificate = c.Client.Trust.Name()
	return answer, c.Save()
}
