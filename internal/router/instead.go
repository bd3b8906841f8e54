package router

import (
	"path"
	"strings"

	"github.com/coreos/go-semver/semver"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

// instead says what to use for each part of etcd's API that Keyspace's own commands replace.
var instead = map[string]string{
	"Auth":             "clients are known by certificate; see `keyspace certs`, and the cluster file's admission rules",
	"changing members": "run `keyspace apply`, `drain` or `replace-machine`",
	"Snapshot":         "run `keyspace backup DIR`, which saves every shard",
	"the JSON gateway": "use a gRPC client, such as etcdctl",
	"Downgrade":        "go back to a version of etcd with `keyspace export`",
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

// downgrade judges the version as etcd does. The one that etcd would go back to could not read Keyspace's files, so that is refused too.
func (p *port) downgrade(call *rpc.Call) {
	var request pb.DowngradeRequest
	if proto.Unmarshal(call.Body(), &request) != nil {
		reject(call, etcdwire.ErrMalformed)
		return
	}
	target, err := semver.NewVersion(request.Version)
	if err != nil {
		target, err = semver.NewVersion(request.Version + ".0")
	}
	switch own := semver.New(clusterVersion()); {
	case request.Action == pb.DowngradeRequest_CANCEL:
		p.replyMessage(call, p.home.lastRevision(), &pb.DowngradeResponse{Version: version.APIVersion})
	case err != nil:
		reject(call, rpctypes.ErrGRPCWrongDowngradeVersionFormat)
	case target.Major != own.Major || target.Minor != own.Minor-1:
		reject(call, rpctypes.ErrGRPCInvalidDowngradeTargetVersion)
	default:
		reject(call, unsupported("Downgrade"))
	}
}
