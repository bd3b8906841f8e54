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
	"strconv"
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
	// askCopyWithin is for a peer to say whether it is a copy, or to note that it has been compared.
	askCopyWithin = 10 * time.Second
	// The rest after a comparison doubles with each, since a difference that cannot be mended now would keep the shard hashing.
	firstRest = time.Second
	// A compaction that reaches some replicas before they hash, and others after, spoils a try. The pause doubles with each.
	checkTries, checkAgainAfter = 6, 100 * time.Millisecond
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
	// Undecided says that only copies make the rest a majority, so that none is rebuilt.
	Undecided bool `json:"undecided,omitempty"`
	ended     time.Duration
}

// A Hash is one replica's part of a Check.
type Hash struct {
	ID      string `json:"id"`
	Hash    uint32 `json:"hash"`
	Problem string `json:"problem,omitempty"` // why there is no hash
	// Copied is Status.Copied, or that the replica did not say. It then has whatever was wrong with its source, and so has no vote.
	Copied    bool `json:"copied,omitempty"`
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
	for try := range checkTries {
		applied := c.status().Applied
		check := &Check{Revision: c.store.Load().Stats().Revision, Replicas: make([]Hash, len(c.self.Shard.Replicas))}
		var hashing sync.WaitGroup
		for i, r := range c.self.Shard.Replicas {
			hashing.Go(func() {
				response, err := c.askHash(ctx, r, check.Revision)
				check.Replicas[i] = Hash{ID: r.ID, Hash: response.GetHash(), compacted: response.GetCompactRevision()}
				if err != nil {
					check.Replicas[i].Problem, check.Replicas[i].overtaken = err.Error(), errors.Is(err, errOvertaken)
				} else {
					check.Replicas[i].Copied = c.mayBeCopy(ctx, r)
				}
			})
		}
		hashing.Wait()
		if check.judge() {
			if len(check.Differing) > 0 {
				c.Log.Error("replicas differ", "revision", check.Revision, "differing", check.Differing, "undecided", check.Undecided)
				check.Rebuilding = c.rebuildOutvoted(ctx, check)
			} else if check.complete() {
				c.tellCopies(ctx, check, applied)
			}
			check.ended = c.now()
			c.lastCheck.Store(check)
			return check, nil
		}
		c.await(time.After(checkAgainAfter << try))
	}
	return nil, errors.New("the shard kept compacting while its replicas were hashed")
}

// judge fills in Differing and Undecided, and reports whether the hashes could be compared.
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
	independent := 0
	for _, r := range k.Replicas {
		if !r.Copied && !slices.Contains(k.Differing, r.ID) {
			independent++
		}
	}
	k.Undecided = k.hasMinority() && independent <= len(k.Differing)
	return len(compactions) <= 1 && !slices.ContainsFunc(k.Replicas, func(r Hash) bool { return r.overtaken })
}

func (k *Check) complete() bool {
	return !slices.ContainsFunc(k.Replicas, func(r Hash) bool { return r.Problem != "" })
}

// hasMinority reports whether some differ from a majority. All must have been hashed, so that the shard can spare one's data.
func (k *Check) hasMinority() bool {
	return len(k.Differing) > 0 && 2*len(k.Differing) < len(k.Replicas) && k.complete()
}

// outvoted returns a replica that is to give up its data, or "".
// The one that checked comes first: if it leads, any other would only copy its keys.
func (k *Check) outvoted(checker string) string {
	if !k.hasMinority() || k.Undecided {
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

func (c *core) mayBeCopy(ctx context.Context, r *topology.Replica) bool {
	if r == c.self {
		return c.log.Standing().Copied != 0
	}
	ctx, cancel := context.WithTimeout(ctx, askCopyWithin)
	defer cancel()
	var s Status
	return c.ask(ctx, r, http.MethodGet, "/status", &s) != nil || s.Copied
}

// tellCopies gives them their votes back, after a check that found all alike and began when so much had been applied.
func (c *core) tellCopies(ctx context.Context, check *Check, applied uint64) {
	ctx, cancel := context.WithTimeout(ctx, askCopyWithin)
	defer cancel()
	for i, r := range c.self.Shard.Replicas {
		if !check.Replicas[i].Copied {
			continue
		}
		if err := c.ask(ctx, r, http.MethodPost, fmt.Sprint("/compared?applied=", applied), nil); err != nil {
			c.Log.Warn("could not tell a replica that it has been compared", "replica", r.ID, "error", err)
		}
	}
}

func (c *core) takeCompared(r *http.Request) error {
	applied, err := strconv.ParseUint(r.FormValue("applied"), 10, 64)
	if err != nil || c.log.Standing().Copied == 0 {
		return err
	}
	return c.log.MarkCompared(applied)
}

// ask calls a peer's admin port, and decodes its answer unless that is nil.
func (p *process) ask(ctx context.Context, r *topology.Replica, method, path string, answer any) error {
	target := url.URL{Scheme: "http", Host: r.AdminAddress}
	if p.Trust != nil {
		target.Scheme = "https"
	}
	request, err := http.NewRequestWithContext(ctx, method, target.String()+path, nil)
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
	if answer == nil {
		return nil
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
