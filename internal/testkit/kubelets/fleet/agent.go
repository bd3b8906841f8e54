package fleet

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// AgentReads is the flow of the reads by an agent that runs on every node. A read that was answered in full counts as stored.
const AgentReads = "agents' reads"

// RunAgents has an agent on each node read in a loop until then. Each has a connection and a token of its own, of one service account.
func (c *Crew) RunAgents(until time.Time, _ *struct{}) error {
	ctx, cancel := context.WithDeadline(c.writes, until)
	defer cancel()
	var agents sync.WaitGroup
	defer agents.Wait()
	for _, identity := range c.Identities {
		connection, err := c.connect("agent", identity.ofPod(identity.AgentToken))
		if err != nil {
			return err
		}
		client, err := connection.core(noLimit)
		if err != nil {
			return err
		}
		agents.Go(func() {
			defer connection.close()
			for wait := rand.N(time.Second); pause.For(ctx, wait) && ctx.Err() == nil; wait = c.Pods.AgentPause {
				c.readAsAgent(ctx, client.RESTClient())
			}
		})
	}
	return nil
}

// readAsAgent throws the answer away still compressed, since decoding it would cost the nodes' machine more than the apiserver's.
func (c *Crew) readAsAgent(ctx context.Context, client rest.Interface) {
	now := time.Now()
	c.notes.offer(AgentReads, now)
	body, err := client.Get().RequestURI(c.Pods.AgentPath).SetHeader("Accept-Encoding", "gzip").Stream(ctx)
	if err == nil {
		defer body.Close()
		_, err = io.Copy(io.Discard, body)
	}
	outcome, why := Judge(err)
	if err != nil && ctx.Err() != nil {
		outcome, why = record.Unsent, "the agent was stopped first"
	}
	c.notes.finish(AgentReads, now, outcome, why)
}
