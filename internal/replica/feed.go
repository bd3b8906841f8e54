package replica

import (
	"bytes"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/cpuload"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// sharesEdits reports whether enough routers take changes over this replica's link to be worth making edits for.
// Only the normal class has large values that are updated often.
func (c *core) sharesEdits() bool {
	const several = 4
	return c.farFeeds.Load() >= several && c.self.Shard.Class == topology.Normal
}

// commitsCanWait reports whether followers need not hear of a commit before the next message. A stripe's entry cannot
// run before its directives follow, and an ordering group's followers answer no reads unless they push the frontier.
func (c *core) commitsCanWait() bool {
	return c.stripe != nil || c.proposer.Orders() && !c.Cluster.Latest().Crowded(c.self.Shard)
}

// pushSpacing returns the least time between pushes to one router of a striped shard. The replica then sends about 4,000 a second
// to all of them, or four times that with CPU to spare. It is 0 for a few routers, since a sleep takes a millisecond at least.
func (c *core) pushSpacing() time.Duration {
	const pushesPerMillisecond, longest = 4, 20 * time.Millisecond
	spacing := min(time.Duration(c.pushes.Load()/pushesPerMillisecond)*time.Millisecond, longest)
	if spacing == 0 {
		return 0
	}
	return cpuload.Now().Between(spacing/4, spacing).Truncate(time.Millisecond)
}

// pageSpacing returns the least time between a feed's pages while writes overlap.
// A stripe's pages wake no watcher, so the router that merges them does the class's gathering.
func (c *core) pageSpacing() time.Duration {
	if c.stripe != nil {
		return c.pushSpacing()
	}
	return c.self.Shard.Class.Policy().FeedGathering
}

// startChanges gives a request for changes a goroutine.
func (r *reader) startChanges(q question) {
	request, err := shardapi.ParseChangesRequest(bytes.Clone(q.Body))
	if err != nil {
		r.reply(q, shardapi.Reply{Code: shardapi.Malformed})
		return
	}
	if !q.Linearizable {
		r.latestPoll.Store(q.ID)
	}
	go func() {
		if r.inTime(q) {
			r.answerChanges(q, request)
		}
		r.conn.Flush()
	}()
}

// answerChanges holds the request, up to its Wait, until there is an event for it. A request
// that follows is sent each page as soon as the connection takes it, with no round trip between.
// Pages do not say where they start, so they must be queued in order, which QueueLarge would not do.
func (r *reader) answerChanges(q question, request shardapi.ChangesRequest) {
	deadline := r.now() + request.Wait
	q.Body = nil // which is the connection's
	if request.Follow {
		r.pushes.Add(1)
		defer r.pushes.Add(-1)
	}
	for ended := false; ; {
		if request.Follow && r.latestPoll.Load() != q.ID {
			r.reply(q, shardapi.Reply{Code: shardapi.Resend})
			return
		}
		q.Body = request.Append(q.Body[:0])
		next := r.now()
		open := r.read(q, state.Asker{Dictionaries: q.Dictionaries, Brief: true, Edits: q.Held != nil && r.sharesEdits()}, func(reply shardapi.Reply) {
			changes, _ := shardapi.ParseChanges(reply.Body) // the state's own, and unused unless OK
			found := len(changes.Events) > 0
			if r.conn.Remote() {
				r.link.passedOn.Add(int64(len(changes.Events)))
			}
			r.metrics.changesSent.Add(float64(len(changes.Events)))
			if ended = reply.Code != shardapi.OK || found && !request.Follow || r.now() >= deadline; ended && !request.Follow {
				r.replyLarge(q, reply)
			} else if ended {
				r.reply(q, reply)
			} else if found || request.Follow && r.stripe != nil && changes.Through >= request.From {
				reply.Code = shardapi.Partial
				r.reply(q, reply)
				r.conn.Flush()
				if changes.Through > request.From && changes.Through == reply.Revision {
					next += r.pageSpacing()
				}
			}
			request.From = max(request.From, changes.Through+1)
		})
		if ended || !open {
			return
		}
		time.Sleep(next - r.now())
		if !r.awaitRevision(request.From, deadline-r.now(), q.ctx.Done()) {
			deadline = 0
		}
	}
}

// startFrontiers gives a goroutine to a request that follows the frontier.
func (r *reader) startFrontiers(q question) {
	body := codec.NewReader(q.Body)
	wait := time.Duration(body.Int())
	if body.Err() != nil {
		r.reply(q, shardapi.Reply{Code: shardapi.Malformed})
		return
	}
	q.Body = nil // which is the connection's
	go r.pushFrontiers(q, r.now()+wait)
}

// pushFrontiers sends the frontier whenever the revision has risen, and once more at the deadline.
// Each frontier replaces all before it, so a router that reads slowly only gets fewer.
func (r *reader) pushFrontiers(q question, deadline time.Duration) {
	r.pushes.Add(1)
	defer r.pushes.Add(-1)
	for wanted, ended := q.MinRevision, false; !ended; {
		reached := r.awaitRevision(wanted, deadline-r.now(), q.ctx.Done())
		next := r.now() + r.pushSpacing()
		open := r.read(q, state.Asker{}, func(reply shardapi.Reply) {
			ended = !reached || reply.Code != shardapi.OK || r.now() >= deadline
			if !ended {
				reply.Code, wanted = shardapi.Partial, reply.Revision+1
			}
			r.reply(q, reply)
			r.conn.Flush()
		})
		if !open {
			return
		}
		if !ended {
			time.Sleep(next - r.now())
		}
	}
}
