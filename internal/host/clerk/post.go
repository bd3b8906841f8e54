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
	"example.com/keyspace.git/internal/wire/version"
)

const messageTimeout = 3 * time.Second

type envelope struct {
	catalog.Message
	Cluster string `json:"cluster"`
	Epoch   uint64 `json:"epoch"`          // of the sender's lineage
	Address string `json:"address"`        // the sender's
	File    *patch `json:"file,omitempty"` // in place of that of Committed

	Speaks version.Number `json:"speaks,omitempty"` // as in the sender's vitals
}

type receipt struct {
	catalog.Reply
	Certificate string `json:"certificate,omitempty"`
	FileHash    uint64 `json:"file_hash"`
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
	answer, err := c.send(ctx, from, envelope{m, from.State.Cluster, from.Lineage.Epoch, c.Address, nil, version.Newest})
	c.do(func(now time.Duration) {
		if delete(c.refusals, m.To); adminapi.StatusOf(err) == http.StatusConflict || err != nil && m.To == m.From {
			c.refusals[m.To] = adminapi.ReasonOf(err).Error()
		}
		if err != nil {
			c.node.Hear(now, m, nil)
			return
		}
		if c.node.Hear(now, m, &answer.Reply); !answer.Stranger {
			c.certificates[m.To], c.charts[m.To], c.fileHashes[m.To] = answer.Certificate, answer.Vitals, answer.FileHash
		}
	})
}

func (c *Clerk) send(ctx context.Context, from Copy, e envelope) (answer receipt, err error) {
	if e.To == e.From {
		return c.receive(e)
	}
	if e.Committed == from.State { // or this build cannot read it
		c.mu.Lock()
		has, bare := c.fileHashes[e.To], *e.Committed
		c.mu.Unlock()
		bare.File, e.Committed, e.File = "", &bare, new(c.files.between(has, from))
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
	if e.File != nil && e.Committed != nil {
		var fits bool
		if e.Committed.File, fits = e.File.apply(c.Copy().File); !fits {
			e.Committed = nil // the answer has it sent again
		}
	}
	return c.receive(e)
}

func (c *Clerk) receive(e envelope) (answer receipt, err error) {
	c.do(func(now time.Duration) {
		answer.Vitals = c.ownVitals
		answer.Vitals.Speaks = version.Newest // even before the first vitals are taken
		e.Unfit = max(e.Speaks, version.First) < min(c.ownVitals.InForce, version.Newest)
		if answer.Reply = c.node.Answer(now, e.Message); c.node.Leader(now) == e.From && !answer.Stranger {
			c.leaderAddress = e.Address
		}
	})
	if answer.Stranger && e.Revision > 0 {
		c.Claimed(e.Address, catalog.Lineage{ID: e.Lineage, Epoch: e.Epoch})
	}
	answer.Certificate, answer.FileHash = c.Client.Trust.Name(), c.Copy().FileHash
	return answer, c.Save()
}
