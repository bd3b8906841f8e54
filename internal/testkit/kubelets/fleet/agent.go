package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/url"
	"strings"
	"sync"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// AgentReads is the flow of the reads by an agent that runs on every node. A read that was answered in full counts as stored.
const AgentReads = "agents' reads"

// AgentOrders say what agents read, and until when. If the path's query has a limit, one read is all the pages.
type AgentOrders struct {
	Path  string
	Pause time.Duration // after each read
	Until time.Time
}

// RunAgents has an agent on each node read in a loop. Each has a connection and a token of its own, of one service account.
func (c *Crew) RunAgents(o AgentOrders, _ *struct{}) error {
	ctx, cancel := context.WithDeadline(c.writes, o.Until)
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
			for wait := rand.N(time.Second); pause.For(ctx, wait) && ctx.Err() == nil; wait = o.Pause {
				c.readAsAgent(ctx, client.RESTClient(), o.Path)
			}
		})
	}
	return nil
}

func (c *Crew) readAsAgent(ctx context.Context, client rest.Interface, path string) {
	now := time.Now()
	c.notes.offer(AgentReads, now)
	read := readAtOnce
	if strings.Contains(path, "limit=") {
		read = readInPages
	}
	err := read(ctx, client, path)
	outcome, why := Judge(err)
	if err != nil && ctx.Err() != nil {
		outcome, why = record.Unsent, "the agent was stopped first"
	}
	c.notes.finish(AgentReads, now, outcome, why)
}

// readAtOnce throws the answer away still compressed, since decoding it would cost the nodes' machine more than the apiserver's.
func readAtOnce(ctx context.Context, client rest.Interface, path string) error {
	body, err := client.Get().RequestURI(path).SetHeader("Accept-Encoding", "gzip").Stream(ctx)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, body)
	return err
}

func readInPages(ctx context.Context, client rest.Interface, path string) error {
	for next := path; ; {
		page, err := client.Get().RequestURI(next).DoRaw(ctx)
		if err != nil {
			return err
		}
		token, err := continueToken(page)
		if err != nil || token == "" {
			return err
		}
		next = path + "&continue=" + url.QueryEscape(token)
	}
}

// continueToken reads a page of any kind as a plain List, which leaves its objects undecoded.
func continueToken(page []byte) (string, error) {
	var list metav1.List
	message, isProtobuf := bytes.CutPrefix(page, []byte("k8s\x00"))
	if !isProtobuf {
		err := json.Unmarshal(page, &list)
		return list.Continue, err
	}
	var envelope runtime.Unknown
	err := envelope.Unmarshal(message)
	if err != nil {
		return "", err
	}
	err = list.Unmarshal(envelope.Raw)
	return list.Continue, err
}
