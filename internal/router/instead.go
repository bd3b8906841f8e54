package router

import (
	"path"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

// instead says what to use for each part of etcd's API that Keyspace's own commands replace.
var instead = map[string]string{
	"Auth":                   "clients are known by certificate; see `keyspace certs`, and the cluster file's admission rules",
	"changing members":       "run `keyspace apply`, `drain` or `replace-machine`",
	"Snapshot":               "run `keyspace backup DIR`, which saves every shard",
	"the JSON gateway":       "use a gRPC client, such as etcdctl",
	"raising an alarm":       "stop writes with `keyspace cap`, or with an admission rule that denies them",
	"making a router leader": "run `keyspace move-leader REPLICA`",
	"Downgrade":              "go back to a version of etcd with `keyspace export`",
}

func unsupported(what string) error {
	return status.Errorf(codes.Unimplemented, "keyspace: %s is not supported: %s", what, instead[what])
}

// leftOut returns the error for a method that has no handler.
func leftOut(method string) error {
	what := "Auth"
	if method == pb.Maintenance_Snapshot_FullMethodName {
		what = "Snapshot"
	} else if strings.HasPrefix(path.Base(method), "Member") {
		what = "changing members"
	}
	return status.Errorf(codes.Unimplemented, "keyspace: %s is not supported: %s", path.Base(method), instead[what])
}

// moveLeader succeeds only if the target is shown as leader already. Members are routers, which are equal.
func (p *port) moveLeader(call *rpc.Call) {
	target, ok := etcdwire.Int(call.Body(), 1)
	switch i := slices.IndexFunc(p.members(), func(m *pb.Member) bool { return m.ID == uint64(target) }); {
	case !ok:
		reject(call, etcdwire.ErrMalformed)
	case i < 0:
		reject(call, rpctypes.ErrGRPCBadLeaderTransferee)
	case i > 0:
		reject(call, unsupported("making a router leader"))
	default:
		call.Reply()
	}
}

func (p *port) downgrade(call *rpc.Call) {
	switch action, ok := etcdwire.Int(call.Body(), 1); {
	case !ok:
		reject(call, etcdwire.ErrMalformed)
	case action == int64(pb.DowngradeRequest_CANCEL):
		p.replyEmpty(call)
	default:
		reject(call, unsupported("Downgrade"))
	}
}
