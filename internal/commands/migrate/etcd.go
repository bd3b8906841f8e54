package migrate

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// How long an etcd may take to answer at first, and later.
const (
	connectLimit = 10 * time.Second
	callLimit    = time.Minute
)

// Etcds names the etcd clusters behind one control plane.
type Etcds struct {
	Endpoints []string
	// Overrides are the endpoints for prefixes that the main cluster does not hold.
	Overrides map[string][]string
	TLS       *tls.Config
}

// urls returns endpoints with their schemes. As in clientv3, one that has none follows TLS.
func (c Etcds) urls(endpoints []string) (urls []string) {
	for _, endpoint := range endpoints {
		switch {
		case strings.Contains(endpoint, "://"):
		case c.TLS != nil:
			endpoint = "https://" + endpoint
		default:
			endpoint = "http://" + endpoint
		}
		urls = append(urls, endpoint)
	}
	return urls
}

// lists returns the endpoints of each etcd.
func (c Etcds) lists() [][]string {
	return append(slices.Collect(maps.Values(c.Overrides)), c.Endpoints)
}

// encryption reports whether any endpoint has TLS, and whether any has none.
func (c Etcds) encryption() (some, notAll bool) {
	for _, url := range c.urls(slices.Concat(c.lists()...)) {
		secure := strings.HasPrefix(url, "https://") || strings.HasPrefix(url, "unixs://")
		some, notAll = some || secure, notAll || !secure
	}
	return some, notAll
}

// An etcd is one etcd cluster.
type etcd struct {
	*clientv3.Client
	id   uint64
	mark int64 // in an export, the revision at which this run wrote exportMark

	members         []*etcd // one for each endpoint
	grants, revokes unanswered
}

type etcdSide struct {
	all      []*etcd // the main cluster first
	byPrefix map[string]*etcd
}

func connectEtcds(ctx context.Context, config Etcds) (*etcdSide, error) {
	s := &etcdSide{byPrefix: map[string]*etcd{}}
	_, err := s.connect(ctx, config.Endpoints, config.TLS)
	for _, prefix := range slices.Sorted(maps.Keys(config.Overrides)) {
		if err == nil && !strings.HasSuffix(prefix, "/") {
			err = fmt.Errorf("the prefix %q must end with a slash, as /registry/events/ does", prefix)
		}
		if err == nil {
			s.byPrefix[prefix], err = s.connect(ctx, config.Overrides[prefix], config.TLS)
		}
	}
	if err == nil {
		err = s.dialMembers(config.TLS)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// connect returns the etcd at these endpoints, which may be one that it already knows.
func (s *etcdSide) connect(ctx context.Context, endpoints []string, config *tls.Config) (*etcd, error) {
	for _, known := range s.all {
		if slices.ContainsFunc(endpoints, func(at string) bool { return slices.Contains(known.Endpoints(), at) }) { // two clusters with the same settings may have the same ID
			return known, nil
		}
	}
	e, err := dial(endpoints, config)
	if err != nil {
		return nil, err
	}
	limited, cancel := context.WithTimeout(ctx, connectLimit)
	defer cancel()
	reply, err := e.Get(limited, exportMark)
	if err != nil {
		return nil, errors.Join(e.named(fmt.Errorf("cannot read from it: %w", cmp.Or(e.whyUnreachable(ctx), err))), e.Close())
	}
	e.id = reply.Header.ClusterId
	e.grants, e.revokes = unanswered{in: e, key: grantsKey, kind: "grant"}, unanswered{in: e, key: revokesKey, kind: "revoke"}
	s.all = append(s.all, e)
	return e, nil
}

func dial(endpoints []string, config *tls.Config) (*etcd, error) {
	client, err := clientv3.New(clientv3.Config{
		Endpoints: endpoints, TLS: config, Logger: zap.NewNop(), MaxCallSendMsgSize: 16 << 20,
		DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 20 * time.Second,
	})
	if err != nil {
		return nil, fmt.Errorf("etcd %q: %w", endpoints, err)
	}
	return &etcd{Client: client}, nil
}

// whyUnreachable returns the connection's own error, if it has one. clientv3 waits through those, and reports only its deadline.
func (e *etcd) whyUnreachable(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := pb.NewKVClient(e.ActiveConnection()).Range(ctx, &pb.RangeRequest{Key: []byte(exportMark)})
	if status.Code(err) != codes.Unavailable {
		return nil
	}
	return errors.New(status.Convert(err).Message())
}

func (s *etcdSide) close() {
	for _, e := range s.all {
		for _, client := range append(e.members, e) {
			_ = client.Close() // nothing is in flight
		}
	}
}

// dialMembers is for calls that choose their member.
func (s *etcdSide) dialMembers(config *tls.Config) error {
	for _, e := range s.all {
		for _, endpoint := range e.Endpoints() {
			member, err := dial([]string{endpoint}, config)
			if err != nil {
				return err
			}
			e.members = append(e.members, member)
		}
	}
	return nil
}

// name says which etcd holds what.
func (s *etcdSide) name() string {
	ids := map[string]string{}
	for prefix, e := range s.byPrefix {
		ids[prefix] = fmt.Sprintf("%x", e.id)
	}
	return fmt.Sprintf("etcd %x with overrides %q", s.all[0].id, ids)
}

func (s *etcdSide) owner(key []byte) part {
	owner, longest := s.all[0], 0
	for prefix, e := range s.byPrefix {
		if len(prefix) > longest && bytes.HasPrefix(key, []byte(prefix)) {
			owner, longest = e, len(prefix)
		}
	}
	return owner
}

func (s *etcdSide) ownerOf(key string) *etcd { return s.owner([]byte(key)).(*etcd) }

func (s *etcdSide) bounds() (bounds [][]byte) {
	for prefix := range s.byPrefix {
		bounds = append(bounds, []byte(prefix), []byte(clientv3.GetPrefixRangeEnd(prefix)))
	}
	return bounds
}

func (e *etcd) String() string { return "etcd " + strings.Join(e.Endpoints(), ",") }

func (e *etcd) named(err error) error {
	if errors.Is(err, rpctypes.ErrCompacted) {
		err = livecopy.ErrOvertaken
	}
	if err != nil {
		return fmt.Errorf("%v: %w", e, err)
	}
	return nil
}

// call makes one call in bounded time. The client would otherwise wait for a dead cluster for ever.
func call[R any](ctx context.Context, e *etcd, do func(context.Context) (R, error)) (R, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	reply, err := do(ctx)
	return reply, e.named(err)
}

func (e *etcd) get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return call(ctx, e, func(ctx context.Context) (*clientv3.GetResponse, error) { return e.Get(ctx, key, options...) })
}

func (e *etcd) Revision(ctx context.Context) (int64, error) {
	reply, err := e.get(ctx, exportMark)
	if err != nil {
		return 0, err
	}
	return reply.Header.Revision, nil
}

func (e *etcd) count(ctx context.Context, keys shardapi.KeyRange) (int64, error) {
	reply, err := e.get(ctx, string(keys.Start), clientv3.WithRange(string(livecopy.RangeEnd(keys))), clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return reply.Count, nil
}

func fromEtcd(kv *mvccpb.KeyValue) keyValue {
	return keyValue{Key: kv.Key, Value: kv.Value, Create: kv.CreateRevision, Mod: kv.ModRevision, Version: kv.Version, Lease: kv.Lease}
}

// Pages asks for large pages, because etcd counts the rest of the range for each.
func (e *etcd) Pages(ctx context.Context, keys shardapi.KeyRange, use func(shardapi.KeyRange, []keyValue) error) error {
	const pageBytes, firstLimit, maxLimit = 32 << 20, 100, 20_000
	for limit := int64(firstLimit); ; {
		reply, err := e.get(ctx, string(keys.Start), clientv3.WithRange(string(livecopy.RangeEnd(keys))), clientv3.WithLimit(limit))
		if status.Code(err) == codes.ResourceExhausted && limit > firstLimit { // large values have followed small ones
			limit = firstLimit
			continue
		}
		if err != nil {
			return err
		}
		page, size := make([]keyValue, len(reply.Kvs)), int64(0)
		for i, kv := range reply.Kvs {
			page[i], size = fromEtcd(kv), size+int64(len(kv.Key)+len(kv.Value))
		}
		if !reply.More {
			return use(keys, page)
		}
		next := append(bytes.Clone(page[len(page)-1].Key), 0)
		if err := use(shardapi.KeyRange{Start: keys.Start, End: next}, page); err != nil {
			return err
		}
		keys.Start, limit = next, min(limit*pageBytes/size+1, limit*4, maxLimit)
	}
}

// Follow implements livecopy.Store.
func (e *etcd) Follow(ctx context.Context, after int64, fail func(error)) livecopy.Changes {
	f := livecopy.NewFollower(after)
	go func() { fail(e.watch(ctx, after, f.Add)) }()
	return f.Take
}

// watch watches all keys. Every revision then has an event, which shows both
// how far the watch has come and that it has missed nothing.
func (e *etcd) watch(ctx context.Context, after int64, deliver func([]keyValue, int64) error) error {
	for reply := range e.Watch(clientv3.WithRequireLeader(ctx), "\x00", clientv3.WithFromKey(), clientv3.WithRev(after+1)) {
		if err := reply.Err(); err != nil {
			return e.named(err)
		}
		changes := make([]keyValue, len(reply.Events))
		for i, event := range reply.Events {
			if changes[i] = fromEtcd(event.Kv); changes[i].Mod > after+1 {
				return e.named(fmt.Errorf("its watch skipped from revision %d to %d", after, changes[i].Mod))
			}
			after = changes[i].Mod
		}
		if err := deliver(changes, after); err != nil {
			return e.named(err)
		}
	}
	return e.named(errors.New("its watch has ended"))
}

func opsOf(batch []keyValue) []clientv3.Op {
	ops := make([]clientv3.Op, len(batch))
	for i, kv := range batch {
		if kv.Version == 0 {
			ops[i] = clientv3.OpDelete(string(kv.Key))
		} else {
			ops[i] = clientv3.OpPut(string(kv.Key), string(kv.Value), clientv3.WithLease(clientv3.LeaseID(kv.Lease)))
		}
	}
	return ops
}

func (e *etcd) Write(ctx context.Context, batch []keyValue) error {
	_, err := e.commit(ctx, markIsAt(e.mark), opsOf(batch)...)
	return err
}

func markIsAt(revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(exportMark), "=", revision)
}

// commit makes a Txn, and returns its revision. etcd may run a request long after
// its client has left, so each has a condition that a later run or the cutover ends.
func (e *etcd) commit(ctx context.Context, condition clientv3.Cmp, ops ...clientv3.Op) (int64, error) {
	reply, err := call(ctx, e, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return e.Txn(ctx).If(condition).Then(ops...).Commit()
	})
	if err != nil {
		return 0, err
	}
	if !reply.Succeeded {
		return 0, e.named(errors.New("something else has written to it: another run, or this one if it names one etcd by two lists of endpoints"))
	}
	return reply.Header.Revision, nil
}
