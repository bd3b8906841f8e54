package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	checkEvery  = 30 * time.Minute // on average
	checkWithin = 5 * time.Minute
	// The rest after a comparison doubles with each, since a difference that cannot be mended now would keep the shard hashing.
	firstRest = time.Second
	// A compaction that reaches some replicas before they hash, and others after, spoils a try.
	checkTries, checkAgainAfter = 5, 100 * time.Millisecond
	// checkShownFor lets a scrape see the check of a replica that does not lead, or no longer does.
	checkShownFor = 2 * time.Minute
)

// A Check compares the replicas' keys and history at one revision. POST /check answers one.
type Check struct {
	Revision int64  `json:"revision"`
	Replicas []Hash `json:"replicas"`
	// Differing names those whose hash is not the most common, or all that answered if none is.
	Differing []string `json:"differing,omitempty"`
	// Rebuilding names the one of them that has set its files aside, to copy the others'.
	Rebuilding string `json:"rebuilding,omitempty"`
	ended      time.Duration
}

// A Hash is one replica's part of a Check.
type Hash struct {
	ID        string `json:"id"`
	Hash      uint32 `json:"hash"`
	Problem   string `json:"problem,omitempty"` // why there is no hash
	compacted int64
	overtaken bool
}

var errOvertaken = errors.New("it has compacted past the revision")

// checkLoop has a leader compare the replicas from time to time, and when a follower's digest is not its own.
func (c *core) checkLoop() {
	nextRound := func() <-chan time.Time { return time.After(checkEvery/2 + rand.N(checkEvery)) }
	var restUntil time.Duration
	for due, rest := nextRound(), firstRest; ; {
		select {
		case <-c.ctx.Done():
			return
		case <-due:
			due, rest = nextRound(), firstRest
		case d := <-c.digests:
			if c.now() < restUntil || !c.contradicts(d) {
				continue
			}
			c.Log.Warn("a follower's digest is not this replica's", "revision", d.Revision)
		}
		if c.status().Role != RoleLeader {
			continue
		}
		began := c.now()
		if _, err := c.check(c.ctx); err != nil && c.ctx.Err() == nil {
			c.Log.Warn("could not compare the replicas", "error", err)
		}
		rest = min(2*max(rest, c.now()-began), checkEvery)
		restUntil = c.now() + rest
	}
}

func (c *core) serveCheck(w http.ResponseWriter, r *http.Request) error {
	check, err := c.check(r.Context())
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(check)
}

func (c *core) check(ctx context.Context) (*Check, error) {
	ctx, cancel := context.WithTimeout(ctx, checkWithin)
	defer cancel()
	for range checkTries {
		check := &Check{Revision: c.store.Load().Stats().Revision, Replicas: make([]Hash, len(c.self.Shard.Replicas))}
		var hashing sync.WaitGroup
		for i, r := range c.self.Shard.Replicas {
			hashing.Go(func() {
				response, err := c.askHash(ctx, r, check.Revision)
				check.Replicas[i] = Hash{ID: r.ID, Hash: response.GetHash(), compacted: response.GetCompactRevision()}
				if err != nil {
					check.Replicas[i].Problem, check.Replicas[i].overtaken = err.Error(), errors.Is(err, errOvertaken)
				}
			})
		}
		hashing.Wait()
		if check.judge() {
			if len(check.Differing) > 0 {
				c.Log.Error("replicas differ", "revision", check.Revision, "differing", check.Differing)
				check.Rebuilding = c.rebuildOutvoted(ctx, check)
			}
			check.ended = c.now()
			c.lastCheck.Store(check)
			return check, nil
		}
		c.await(time.After(checkAgainAfter))
	}
	return nil, errors.New("the shard kept compacting while its replicas were hashed")
}

// judge fills in Differing, and reports whether the hashes could be compared.
func (k *Check) judge() bool {
	votes, compactions := map[uint32]int{}, map[int64]bool{}
	for _, r := range k.Replicas {
		if r.Problem == "" {
			votes[r.Hash]++
			compactions[r.compacted] = true
		}
	}
	for _, r := range k.Replicas {
		for hash, n := range votes {
			if r.Problem == "" && hash != r.Hash && n >= votes[r.Hash] {
				k.Differing = append(k.Differing, r.ID)
				break
			}
		}
	}
	return len(compactions) <= 1 && !slices.ContainsFunc(k.Replicas, func(r Hash) bool { return r.overtaken })
}

// outvoted returns a replica that differs from a majority of its shard. It is "" unless
// all have been hashed, so that the shard can spare that one's data.
// The one that checked comes first: if it leads, any other would only copy its keys.
func (k *Check) outvoted(checker string) string {
	if len(k.Differing) == 0 || 2*len(k.Differing) >= len(k.Replicas) || slices.ContainsFunc(k.Replicas, func(r Hash) bool { return r.Problem != "" }) {
		return ""
	}
	return k.Differing[max(0, slices.Index(k.Differing, checker))]
}

// rebuildOutvoted returns the replica that has given up its data, if any. Each does so only
// after a check of its own, so a leader asks another for one.
func (c *core) rebuildOutvoted(ctx context.Context, check *Check) string {
	odd := c.Cluster.Replica(check.outvoted(c.self.ID))
	if odd == c.self {
		c.drive((*consensus.Node).Rebuild)
		return odd.ID
	}
	if odd == nil || c.status().Role != RoleLeader {
		return ""
	}
	var own Check
	if err := c.ask(ctx, odd, http.MethodPost, "/check", &own); err != nil {
		c.Log.Warn("could not have the replica check itself", "replica", odd.ID, "error", err)
	}
	return own.Rebuilding
}

// ask calls a peer's admin port, and decodes its answer.
func (p *process) ask(ctx context.Context, r *topology.Replica, method, path string, answer any) error {
	target := url.URL{Scheme: "http", Host: r.AdminAddress, Path: path}
	if p.Trust != nil {
		target.Scheme = "https"
	}
	request, err := http.NewRequestWithContext(ctx, method, target.String(), nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{TLSClientConfig: p.Trust.ClientTLS(), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return json.NewDecoder(response.Body).Decode(answer)
}

// askHash puts etcd's HashKV to a replica, this one included, as a router would.
func (c *core) askHash(ctx context.Context, r *topology.Replica, revision int64) (*etcdserverpb.HashKVResponse, error) {
	conn, hangUp, err := c.dial(ctx, r, link.Bulk)
	if err != nil {
		return nil, err
	}
	defer hangUp()
	request := shardapi.ReadRequest{Op: shardapi.OpHashKV, MinRevision: revision, Body: etcdwire.AppendInt(nil, 1, revision)}
	for range 10 { // each waits catchUpWithin
		conn.Send(shardapi.FrameRead, request.Append)
		_, payload, err := conn.Receive()
		if err != nil {
			return nil, err
		}
		answer, err := shardapi.ParseReadAnswer(payload)
		switch code := answer.Reply.Code; {
		case err != nil:
			return nil, err
		case code == shardapi.OK:
			response := &etcdserverpb.HashKVResponse{}
			return response, proto.Unmarshal(answer.Reply.Body, response)
		case code == shardapi.Compacted:
			return nil, errOvertaken
		case code != shardapi.Resend:
			return nil, fmt.Errorf("it cannot hash revision %d: code %d", revision, code)
		}
	}
	return nil, fmt.Errorf("it has not reached revision %d", revision)
}
