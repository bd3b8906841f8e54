package router

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// statusReadTime is how long Status waits for the current revision. kube-apiserver gives it 1 s in all.
const statusReadTime = 250 * time.Millisecond

// replyEmpty answers with a header alone, without asking the shard.
func (p *port) replyEmpty(call *rpc.Call) { call.Reply(p.home.header(p.home.lastRevision())) }

func (p *port) replyMessage(call *rpc.Call, revision int64, m proto.Message) {
	body, err := proto.Marshal(m)
	if err != nil {
		reject(call, err)
		return
	}
	call.Reply(p.home.header(revision), body)
}

// members are the routers that serve the same port as this one, so that a
// client that follows the list stays with its shard.
func (p *port) members() (members []*pb.Member) {
	latest := p.cluster.Latest()
	served := latest.Shard(p.home.Name)
	if p.unified {
		served = nil
	}
	for _, r := range latest.Routers {
		if i := slices.IndexFunc(r.Ports, func(port topology.Port) bool { return port.Shard == served }); i >= 0 {
			members = append(members, &pb.Member{
				ID: memberID(p.cluster, r), Name: r.ID, ClientURLs: []string{p.scheme + r.Ports[i].Address},
			})
		}
	}
	return members
}

func (p *port) memberList(call *rpc.Call) {
	p.replyMessage(call, 0, &pb.MemberListResponse{Members: p.members()})
}

// status succeeds whatever the shard's state. If it failed as a kube-apiserver
// started, that apiserver would stop serving consistent lists from its cache.
func (p *port) status(call *rpc.Call) {
	if !p.home.startGlance() {
		p.replyStatus(call, 0)
		return
	}
	go func() { p.replyStatus(call, p.home.glance(call.Context())) }()
}

// startGlance reports whether the shard may be asked how it stands. If so, glance must follow.
func (s *shard) startGlance() bool { return s.client.View().Healthy && s.statusReads.TryAcquire(1) }

// glance brings the shard's advisories up to date and returns its revision, unless that takes too long.
func (s *shard) glance(ctx context.Context) (revision int64) {
	defer s.statusReads.Release(1)
	ctx, cancel := context.WithTimeout(ctx, statusReadTime)
	defer cancel()
	_, revision, _ = s.readAdvisories(ctx)
	return revision
}

// replyStatus answers with the given revision, or with the router's last if that is later.
func (p *port) replyStatus(call *rpc.Call, revision int64) {
	view, advisories := p.home.client.View(), p.home.knownAdvisories()
	s := &pb.StatusResponse{
		Version: version.Version, StorageVersion: clusterVersion(), DowngradeInfo: &pb.DowngradeInfo{},
		RaftTerm: view.Term, RaftIndex: view.Index, RaftAppliedIndex: view.Index,
	}
	if p.home.commitsEveryKey() {
		s.Leader = p.shownLeader(advisories)
	} else {
		s.Errors = []string{rpctypes.ErrNoLeader.Error()}
	}
	for _, alarm := range advisories.Alarms() {
		s.Errors = append(s.Errors, alarmOf(alarm).String())
	}
	for _, shard := range p.shards {
		if view := shard.client.View(); p.unified || shard == p.home {
			s.DbSize += view.Bytes
			s.DbSizeQuota += view.BudgetBytes
		}
	}
	s.DbSize = max(s.DbSize, 1) // etcdctl divides by it
	s.DbSizeInUse = s.DbSize
	p.replyMessage(call, max(revision, p.home.lastRevision()), s)
}

// hashKV is only for a client that may read every key: a value can be worked out from a checksum that covers it.
func (p *port) hashKV(call *rpc.Call) {
	if identity := trust.Identity(call.Peer().TLS); p.restricts(identity, access.Get) || p.restricts(identity, access.List) {
		reject(call, rpctypes.ErrGRPCPermissionDenied)
		return
	}
	if c, _, ok := p.admitKeyless(call, access.List); ok {
		c.serve(call, func(ctx context.Context) (response, error) {
			return p.home.answerLatest(ctx, c.ticket, shardapi.OpHashKV, call.Body())
		})
	}
}
