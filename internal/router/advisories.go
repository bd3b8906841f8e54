package router

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/trust"
)

// Alarms, and which member is shown as leader, are advisories in the state of the port's home shard.
// Keyspace raises no alarm itself: a full shard refuses writes for only as long as it is full.

func (s *shard) readAdvisories(ctx context.Context) (advisories shardapi.Advisories, revision int64, err error) {
	reply := s.readLatest(ctx, shardapi.OpMoveState, nil)
	if err := errorOf(reply); err != nil {
		return nil, 0, err
	}
	state, err := shardapi.ParseMoveState(reply.Body)
	s.lastAdvisories.Store(&state.Advisories)
	s.movedOut.Store(state.MovedOut())
	s.loading.Store(state.Loading)
	return state.Advisories, reply.Revision, err
}

// readMoveState is linearizable, and needs no stripe.
func (s *shard) readMoveState(ctx context.Context) (shardapi.MoveState, error) {
	read := s.client.Read
	if striped, ok := stripes.Serving(s.client).(*stripes.Client); ok {
		read = striped.ReadOrder
	}
	reply := read(ctx, shardclient.Read{Op: shardapi.OpMoveState, Linearizable: true})
	if err := errorOf(reply); err != nil {
		return shardapi.MoveState{}, err
	}
	return shardapi.ParseMoveState(reply.Body)
}

// knownAdvisories are those that the router last read.
func (s *shard) knownAdvisories() shardapi.Advisories {
	if advisories := s.lastAdvisories.Load(); advisories != nil {
		return *advisories
	}
	return nil
}

// errPartlyChanged is the failure of a change that takes several writes. It is no refusal, since some of them may stand.
var errPartlyChanged = outcome{code: shardapi.Unknown}

func (s *shard) advise(ctx context.Context, change shardapi.AdvisoryChange) error {
	err := errorOf(s.client.Do(ctx, shardapi.OpAdvise, change.Append(nil), housekeeping()))
	if err != nil && len(s.Groups()) > 1 {
		return errPartlyChanged
	}
	return err
}

// serveAdvisories has work answer a call, given the home shard's advisories. One that changes them
// stops or misleads every client, so it is only for a client that may put and delete every key.
func (p *port) serveAdvisories(call *rpc.Call, changes bool, work func(context.Context, shardapi.Advisories) (proto.Message, error)) {
	if identity := trust.Identity(call.Peer().TLS); changes && (p.restricts(identity, access.Put) || p.restricts(identity, access.Delete)) {
		reject(call, rpctypes.ErrGRPCPermissionDenied)
		return
	}
	c := claim{shard: p.home, verb: access.Get, ticket: admission.Ticket{Level: admission.High}}
	if !c.startWaiting() {
		reject(call, outcome{shardapi.Refused, crowdedRetryAfter})
		return
	}
	go func() {
		defer c.stopWaiting()
		var answer proto.Message
		advisories, revision, err := p.home.readAdvisories(call.Context())
		if err == nil {
			answer, err = work(call.Context(), advisories)
		}
		if err != nil {
			reject(call, err)
		} else {
			p.replyMessage(call, revision, answer)
		}
	}()
}

func alarmOf(m shardapi.Advisory) *pb.AlarmMember {
	return &pb.AlarmMember{MemberID: m.Member, Alarm: pb.AlarmType(m.Kind)}
}

// isAdministrator says who may raise an alarm, which stops node renewals. Without TLS, only being on the machine shows it.
func (r *router) isAdministrator(peer *rpc.Peer) bool {
	if r.trust == nil {
		return trust.SameMachine(peer.Local, peer.Remote.String())
	}
	return r.trust.Allows(peer.TLS, trust.Admin)
}

func (p *port) alarm(call *rpc.Call) {
	var request pb.AlarmRequest
	if proto.Unmarshal(call.Body(), &request) != nil || pb.AlarmType_name[int32(request.Alarm)] == "" || pb.AlarmRequest_AlarmAction_name[int32(request.Action)] == "" {
		reject(call, etcdwire.ErrMalformed)
		return
	}
	if request.Action == pb.AlarmRequest_ACTIVATE && !p.isAdministrator(call.Peer()) {
		reject(call, rpctypes.ErrGRPCPermissionDenied)
		return
	}
	change := shardapi.AdvisoryChange{Advisory: shardapi.Advisory{Kind: shardapi.AdvisoryKind(request.Alarm), Member: request.MemberID}, Set: request.Action == pb.AlarmRequest_ACTIVATE}
	lists, anyKind := request.Action == pb.AlarmRequest_GET, request.Alarm == pb.AlarmType_NONE
	p.serveAdvisories(call, !lists, func(ctx context.Context, advisories shardapi.Advisories) (proto.Message, error) {
		answer := &pb.AlarmResponse{}
		if lists {
			for _, m := range advisories.Alarms() {
				if anyKind || m.Kind == change.Kind {
					answer.Alarms = append(answer.Alarms, alarmOf(m))
				}
			}
		}
		if lists || anyKind {
			return answer, nil
		}
		if change.Set || slices.Contains(advisories, change.Advisory) {
			answer.Alarms = append(answer.Alarms, alarmOf(change.Advisory))
		}
		return answer, p.changeAlarm(ctx, change)
	})
}

// changeAlarm changes it in every shard that the port serves. The home shard gets it first and
// loses it last, so that the port lists it for as long as any has it.
func (p *port) changeAlarm(ctx context.Context, change shardapi.AdvisoryChange) error {
	if change.Set {
		if err := p.home.advise(ctx, change); err != nil {
			return err
		}
	}
	var others errgroup.Group
	alone := true
	for of, s := range p.shards {
		if s != p.home && p.serves(of) {
			alone = false
			others.Go(func() error { return s.advise(ctx, change) })
		}
	}
	if others.Wait() != nil {
		return errPartlyChanged
	}
	if change.Set {
		return nil
	}
	err := p.home.advise(ctx, change)
	if err != nil && !alone {
		return errPartlyChanged
	}
	return err
}

// shownLeader returns the member that a MoveLeader last named, or else the first.
// Routers are equal, but tools expect one member to lead, and to be able to choose it.
func (p *port) shownLeader(advisories shardapi.Advisories) uint64 {
	members := p.members()
	for _, m := range members {
		if slices.Contains(advisories, shardapi.Advisory{Kind: shardapi.ShownLeader, Member: m.ID}) {
			return m.ID
		}
	}
	return members[0].ID
}

func (p *port) moveLeader(call *rpc.Call) {
	var request pb.MoveLeaderRequest
	if proto.Unmarshal(call.Body(), &request) != nil {
		reject(call, etcdwire.ErrMalformed)
		return
	}
	p.serveAdvisories(call, true, func(ctx context.Context, advisories shardapi.Advisories) (proto.Message, error) {
		switch answer := (&pb.MoveLeaderResponse{}); {
		case p.shownLeader(advisories) != p.memberID:
			return nil, rpctypes.ErrGRPCNotLeader
		case !slices.ContainsFunc(p.members(), func(m *pb.Member) bool { return m.ID == request.TargetID }):
			return nil, rpctypes.ErrGRPCBadLeaderTransferee
		case request.TargetID == p.memberID:
			return answer, nil
		default:
			return answer, p.home.advise(ctx, shardapi.AdvisoryChange{Advisory: shardapi.Advisory{Kind: shardapi.ShownLeader, Member: request.TargetID}, Set: true})
		}
	})
}
