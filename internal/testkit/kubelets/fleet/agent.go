package fleet

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/url"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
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
		token, err := readPage(ctx, client, next)
		if err != nil || token == "" {
			return err
		}
		next = path + "&continue=" + url.QueryEscape(token)
	}
}

// readPage returns the token for the next page.
func readPage(ctx context.Context, client rest.Interface, path string) (token string, err error) {
	body, err := client.Get().RequestURI(path).SetHeader("Accept-Encoding", "gzip").Stream(ctx)
	if err != nil {
		return "", err
	}
	defer body.Close()
	page, err := uncompressed(bufio.NewReader(body))
	if err != nil {
		return "", err
	}
	token, err = continueToken(bufio.NewReader(page))
	if err != nil {
		return "", err
	}
	_, err = io.Copy(io.Discard, body)
	return token, err
}

// uncompressed looks at the first bytes, since client-go hides an answer's headers. An apiserver compresses only large answers.
func uncompressed(body *bufio.Reader) (io.Reader, error) {
	const gzipMagic = "\x1f\x8b"
	magic, err := body.Peek(len(gzipMagic))
	if string(magic) == gzipMagic {
		return gzip.NewReader(body)
	}
	return body, err
}

// continueToken reads a page of any kind. In protobuf the token comes before the objects, which are left unread for the same reason as in readAtOnce.
func continueToken(page *bufio.Reader) (string, error) {
	const rawOfEnvelope, metadataOfList, continueOfMetadata = 2, 1, 3
	head, _ := page.Peek(page.Size()) // a page may be shorter, and any other error comes again at the next read
	envelope, isProtobuf := bytes.CutPrefix(head, []byte("k8s\x00"))
	if isProtobuf {
		return string(fieldOf(fieldOf(fieldOf(envelope, rawOfEnvelope), metadataOfList), continueOfMetadata)), nil
	}
	var list metav1.List
	err := json.NewDecoder(page).Decode(&list)
	return list.Continue, err
}

// fieldOf returns as much as there is of a field, in a protobuf message that may be cut short. That field and those before it must be strings or messages.
func fieldOf(message []byte, wanted protowire.Number) []byte {
	for {
		number, kind, tagBytes := protowire.ConsumeTag(message)
		if tagBytes < 0 || kind != protowire.BytesType {
			return nil
		}
		length, lengthBytes := protowire.ConsumeVarint(message[tagBytes:])
		if lengthBytes < 0 {
			return nil
		}
		message = message[tagBytes+lengthBytes:]
		end := min(length, uint64(len(message)))
		if number == wanted {
			return message[:end]
		}
		message = message[end:]
	}
}
