package replica

import (
	"context"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/mirror"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

const (
	// A mirror that is level rests for levelRest between rounds, which writes may have to wait at the switch. It says so every noteEvery.
	levelRest, noteEvery = 10 * time.Millisecond, 100 * time.Millisecond
	leadLookEvery        = 20 * time.Millisecond
	// A mirror that is far behind has so many steps under way.
	stepsAtOnce = 4
)

var mirrorTicket = admission.Ticket{Level: admission.System, Cost: admission.Cost(0)}

func (s *stripe) mirrors() bool {
	_, is := s.progress().Mirror()
	return is
}

// mirrorLoop feeds the stripe whenever this replica leads it, until it has opened.
func (s *stripe) mirrorLoop() {
	for s.self.Shard.IsSpare() && (s.store.Load().Progress() == nil || s.mirrors()) && s.await(time.After(leadLookEvery)) {
		if s.leads() {
			s.feedMirror()
		}
	}
}

// A mirrorFeed takes a mirror through the rounds that package mirror plans.
type mirrorFeed struct {
	*stripe
	holders []*topology.Shard // of the shard's keys
	clients map[*topology.Shard]*shardclient.Client
	notedAt time.Duration
}

func (s *stripe) feedMirror() {
	f := mirrorFeed{stripe: s, holders: s.self.Shard.Whole.KeyGroups(), clients: map[*topology.Shard]*shardclient.Client{}}
	for s.leads() && s.mirrors() && (f.round() || s.await(time.After(levelRest))) {
	}
	for _, client := range f.clients {
		client.Close()
	}
}

func (f *mirrorFeed) client(group *topology.Shard) *shardclient.Client {
	if f.clients[group] == nil {
		f.clients[group] = shardclient.New(shardclient.Options{Cluster: f.Cluster, Shard: group, Trust: f.Trust, Log: f.Log})
	}
	return f.clients[group]
}

// round reports whether the next should follow at once.
func (f *mirrorFeed) round() (hurry bool) {
	ctx, cancel := context.WithTimeout(f.ctx, 2*shardapi.ResendWithin)
	defer cancel()
	reply := f.order.Read(ctx, shardclient.Read{Op: shardapi.OpEditions})
	shard, err := shardapi.ParseEditions(reply.Body)
	if reply.Code != shardapi.OK || err != nil || f.versions.require(shard.Version) != nil {
		return false
	}
	before := f.progress()
	round := mirror.Plan(before, shard, len(f.holders))
	step, note := round.Finish(f.read(ctx, round))
	if _, more := round.After(step); more {
		return f.catchUp(ctx, round, step)
	}
	if step != nil {
		if f.client(f.self.Shard).Do(ctx, shardapi.OpMirror, step.Append(nil), mirrorTicket).Code != shardapi.OK || !f.awaitSignal(before.Outdated) {
			return false
		}
		if hurry = !step.To.Level; step.Kind == shardapi.BeginMirror {
			f.Log.Info("copying this stripe's keys", "revision", step.To.Next, "try", step.To.Begun)
		} else if step.Kind == shardapi.OpenMirror {
			f.Log.Info("this stripe has taken over its keys", "revision", shard.SwitchedAt)
		}
	}
	if note != nil && f.now()-f.notedAt >= noteEvery {
		f.notedAt = f.now()
		hurry = f.order.Do(ctx, shardapi.OpNoteMirror, note.Append(nil), mirrorTicket).Code == shardapi.OK // it may have made the switch
	}
	return hurry
}

// catchUp takes a step and those that follow it, and reports whether all succeeded. It reads one while it packs
// the one before and commits others, since in turn they would go no faster than a flood does.
func (f *mirrorFeed) catchUp(ctx context.Context, round mirror.Round, step *shardapi.MirrorStep) bool {
	ctx, fail := context.WithCancel(ctx)
	defer fail()
	own, room, turn := f.client(f.self.Shard), make(chan struct{}, stepsAtOnce), make(chan struct{}, 1)
	var steps sync.WaitGroup
	for more := true; more && step != nil && ctx.Err() == nil; {
		body, passTurn := step.Append(nil), sync.OnceFunc(func() { <-turn })
		room <- struct{}{}
		turn <- struct{}{} // so that they are submitted in order
		steps.Go(func() {
			defer func() { <-room }()
			if shardclient.Await(ctx, func(w *session.Write) { own.Submit(w); passTurn() }, shardapi.OpMirror, body, mirrorTicket).Code != shardapi.OK {
				fail()
			}
		})
		if round, more = round.After(step); more {
			step, _ = round.Finish(f.read(ctx, round))
		}
	}
	steps.Wait()
	return step != nil && ctx.Err() == nil
}

// read leaves large reads to followers. The last ones go to the leaders, which have the changes first.
func (f *mirrorFeed) read(ctx context.Context, round mirror.Round) []shardapi.Reply {
	place, _ := f.progress().Mirror()
	q := shardclient.Read{MinRevision: round.MinRevision, Bulk: !place.Exact || !place.Level}
	q.Op, q.Body = round.Request()
	replies := make([]shardapi.Reply, len(round.Sources))
	var reading sync.WaitGroup
	for i, number := range round.Sources {
		source := f.order
		if number != mirror.Order {
			source = f.client(f.holders[number])
		}
		reading.Go(func() { replies[i] = source.Read(ctx, q) })
	}
	reading.Wait()
	return replies
}
