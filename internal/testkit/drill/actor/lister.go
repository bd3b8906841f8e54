package actor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// The flows of Lister.
const (
	FullList     = "full pod list"
	StreamedList = "streamed pod list"
	CurrentPages = "pod pages, now"
	PastPages    = "pod pages, past"
)

// PageKeys is the size of kubectl's pages.
const PageKeys = 500

// Lister lists every pod in a stream, and again in pages. Then it reads pages from all over the
// range, at the current revision and again at that revision a second later,
// when the page and its count must be the same.
type Lister struct {
	From, To time.Duration

	env  *Env
	pool *client.Pool
}

// Prepare implements Actor.
func (a *Lister) Prepare(ctx context.Context, env *Env) (err error) {
	a.env = env
	a.pool, err = env.Pool(ctx, plan.Pods)
	return err
}

// Run implements Actor.
func (a *Lister) Run(ctx context.Context) {
	p := a.env.Plan
	a.env.SleepUntil(ctx, a.From)
	a.timed(StreamedList, func() error {
		err := a.pool.ListStream(ctx, p.Prefix(plan.Pods), func(key, value []byte) { checkListed(a.env, key, value) })
		if errors.Is(err, client.ErrWrongList) {
			a.env.Recorder.Wrong("%v", err)
		}
		return err
	})
	a.timed(FullList, func() error {
		_, _, err := listChecked(ctx, a.env, a.pool, p.Prefix(plan.Pods))
		return err
	})
	random := rand.New(rand.NewPCG(p.Seed, 1))
	for first := true; first || time.Since(a.env.Start) < a.To && ctx.Err() == nil; first = false {
		var pages [20]struct {
			request *pb.RangeRequest
			answer  *pb.RangeResponse
		}
		for i := range pages {
			page := &pages[i]
			page.request = &pb.RangeRequest{
				Key: []byte(p.PodPrefix(random.IntN(p.Nodes))), RangeEnd: client.PrefixEnd(p.Prefix(plan.Pods)), Limit: PageKeys,
			}
			page.answer = a.page(ctx, CurrentPages, page.request)
		}
		pause.For(ctx, time.Second)
		for _, page := range pages {
			page.request.Revision = page.answer.GetHeader().GetRevision()
			if again := a.page(ctx, PastPages, page.request); page.answer != nil && again != nil && !samePage(page.answer, again) {
				a.env.Recorder.Wrong("the page from %s at revision %d has changed", page.request.Key, page.request.Revision)
			}
		}
	}
}

// Settle implements Actor.
func (a *Lister) Settle(context.Context) {}

func (a *Lister) page(ctx context.Context, flow string, request *pb.RangeRequest) (page *pb.RangeResponse) {
	a.timed(flow, func() (err error) {
		page, err = a.pool.Range(ctx, request)
		return err
	})
	return page
}

func (a *Lister) timed(name string, read func() error) {
	flow, began := a.env.Recorder.Flow(name), time.Now()
	flow.Offer(1, 0)
	if err := read(); err != nil {
		flow.Finish(began, record.Unknown, err.Error())
	} else {
		flow.Finish(began, record.Stored, "")
	}
}

func samePage(a, b *pb.RangeResponse) bool {
	return a.Count == b.Count && a.More == b.More &&
		slices.EqualFunc(a.Kvs, b.Kvs, func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) })
}
