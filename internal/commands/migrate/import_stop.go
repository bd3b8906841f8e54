package migrate

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/wire/pause"
)

// A fenced etcd still serves reads and confirms keep-alives, which would be wrong answers once a shard has taken a write.
// So no shard opens while a member runs. Every member must answer at an endpoint before the fence,
// and every endpoint must refuse connections after it. Silence proves nothing, since a paused member wakes.
// A member that is stopping refuses connections but serves its open streams for some seconds, so the import keeps one open, and waits for its end too.

func (m *importer) checkMembers(ctx context.Context) error {
	return all(m.etcds.all, func(e *etcd) error { return e.checkEveryMemberIsNamed(ctx) })
}

// checkEveryMemberIsNamed refuses an etcd that the import could not see stop.
func (e *etcd) checkEveryMemberIsNamed(ctx context.Context) error {
	listed, err := call(ctx, e, func(ctx context.Context) (*clientv3.MemberListResponse, error) { return e.MemberList(ctx) })
	if err != nil {
		return err
	}
	const advice = "name each member's own endpoint and no other, and start or remove a member that is down"
	ctx, cancel := context.WithTimeout(ctx, connectLimit)
	defer cancel()
	named := map[uint64]bool{}
	for _, member := range e.members {
		reply, err := member.get(ctx, exportMark, clientv3.WithSerializable())
		if err != nil {
			return fmt.Errorf("%w. A cutover must see every member stop: %s", err, advice)
		}
		named[reply.Header.MemberId] = true
	}
	for _, member := range listed.Members {
		if !named[member.ID] {
			return e.named(fmt.Errorf("a cutover must see every member stop, and %q answers at no endpoint, or is a proxy: %s", member.Name, advice))
		}
	}
	return nil
}

// retire waits for the operator to stop etcd, for as long as the leases' time allows.
func (m *importer) retire(ctx context.Context) error { return m.awaitStop(ctx, m.copied()) }

func (m *importer) awaitStop(ctx context.Context, cutover handover) error {
	ctx, cancel := context.WithDeadlineCause(ctx, m.settledAt.Add(timeToMove), fmt.Errorf("etcd was not stopped within %v", timeToMove))
	defer cancel()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	watches := m.watchMembers(ctx, cutover, fail)
	if _, err := fmt.Fprintf(m.options.Progress, "Stop every member of etcd now, within %v. The cluster opens once they have all stopped.\n", timeToMove); err != nil {
		return err
	}
	endpoints := m.options.Etcds.urls(slices.Concat(m.options.Etcds.lists()...))
	for ; ; watches = m.watchMembers(ctx, cutover, fail) {
		watches.Wait()
		if !slices.ContainsFunc(endpoints, func(endpoint string) bool { return !refusesConnections(ctx, endpoint) }) {
			return nil
		}
		if !pause.For(ctx, askAgain) {
			m.Say("calling the cutover off: start any member that you have stopped")
			return context.Cause(ctx)
		}
	}
}

// watchMembers opens a watch on each member that takes one, and returns what waits for them all to end. A change calls fail.
func (m *importer) watchMembers(ctx context.Context, cutover handover, fail func(error)) *sync.WaitGroup {
	var watches sync.WaitGroup
	for i, e := range m.etcds.all {
		create := &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: cutover.Revisions[i] + 1}
		for _, member := range e.members {
			stream, err := pb.NewWatchClient(member.ActiveConnection()).Watch(ctx)
			if err == nil {
				err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
			}
			if err == nil {
				_, err = stream.Recv()
			}
			watches.Go(func() {
				for err == nil {
					var reply *pb.WatchResponse
					if reply, err = stream.Recv(); len(reply.GetEvents()) > 0 {
						fail(e.named(errors.New("its fence was lifted, and it has taken a write")))
					}
				}
			})
		}
	}
	return &watches
}

// refusesConnections reports whether a member's machine says that nothing listens at its URL.
func refusesConnections(ctx context.Context, member string) bool {
	address, err := url.Parse(member)
	if err != nil {
		return false
	}
	network, at := "tcp", address.Host
	if strings.HasPrefix(address.Scheme, "unix") {
		network, at = "unix", address.Host+address.Path
	}
	conn, err := (&net.Dialer{Timeout: memberLimit}).DialContext(ctx, network, at)
	if err == nil {
		_ = conn.Close() // nothing was sent
	}
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ENOENT)
}
