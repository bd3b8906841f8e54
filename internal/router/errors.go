package router

import (
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// statuses are what clients are told. They know an error by its exact text.
// None is DeadlineExceeded or Canceled, on which clientv3 sends a write again.
var statuses = map[shardapi.Code]*status.Status{
	shardapi.Malformed:        status.Convert(etcdwire.ErrMalformed),
	shardapi.Compacted:        status.Convert(rpctypes.ErrGRPCCompacted),
	shardapi.FutureRevision:   status.Convert(rpctypes.ErrGRPCFutureRev),
	shardapi.KeyNotFound:      status.Convert(rpctypes.ErrGRPCKeyNotFound),
	shardapi.LeaseNotFound:    status.Convert(rpctypes.ErrGRPCLeaseNotFound),
	shardapi.LeaseExists:      status.Convert(rpctypes.ErrGRPCLeaseExist),
	shardapi.LeaseTTLTooLarge: status.Convert(rpctypes.ErrGRPCLeaseTTLTooLarge),
	shardapi.Unknown:          status.Convert(rpctypes.ErrGRPCTimeout),
	shardapi.Refused:          rpc.TooManyRequests,
	shardapi.NoSpace:          status.Convert(rpctypes.ErrGRPCNoSpace),
	shardapi.AlarmedNoSpace:   status.Convert(rpctypes.ErrGRPCNoSpace),
	shardapi.AlarmedCorrupt:   status.Convert(rpctypes.ErrGRPCCorrupt),
	shardapi.Denied:           status.Convert(rpctypes.ErrGRPCPermissionDenied),
	shardapi.NoLeader:         status.Convert(rpctypes.ErrGRPCNoLeader),
	shardapi.Restriped:        status.Convert(rpctypes.ErrGRPCNoLeader), // the router lacks the new stripes until it restarts
	shardapi.LeaseSealed:      status.Convert(rpctypes.ErrGRPCRequestTooManyRequests),
	shardapi.ResponseTooLarge: status.New(codes.ResourceExhausted,
		"keyspace: the response would be too large: set a limit, or use RangeStream"),
	shardapi.TooMuchWork: status.New(codes.InvalidArgument,
		"keyspace: the ranges of this txn cover too many keys, or too large values: narrow them, or split it"),
	shardapi.AcrossStripes: status.New(codes.InvalidArgument,
		"keyspace: this shard spreads its keys over stripes, and a transaction must stay within one stripe: name only one key in it, and no range"),
	shardapi.Fenced: status.New(codes.FailedPrecondition,
		"keyspace: these keys are being moved in, or have been moved out"),
	shardapi.LeaseUnrenewable: status.New(codes.FailedPrecondition,
		"keyspace: this lease is from before a restore, a recovery or a reopen, and is left to expire: grant a new one, and take your locks again"),
	shardapi.WrongKey: status.New(codes.FailedPrecondition,
		"keyspace: the router and the shard disagree on who owns a key: give them the same cluster file"),
}

// statusOf returns the status for any code but OK. One that is not known leaves the outcome in doubt.
func statusOf(code shardapi.Code) *status.Status {
	if st := statuses[code]; st != nil {
		return st
	}
	return statuses[shardapi.Unknown]
}

// An outcome is how an admitted request ended. As an error it is never OK.
type outcome struct {
	code       shardapi.Code
	retryAfter time.Duration
}

func (o outcome) Error() string              { return statusOf(o.code).Message() }
func (o outcome) GRPCStatus() *status.Status { return statusOf(o.code) }

func errorOf(reply shardapi.Reply) error {
	if reply.Code == shardapi.OK {
		return nil
	}
	return outcome{reply.Code, reply.RetryAfter}
}

// outcomeOf sorts out the errors that arise once a request is admitted.
func outcomeOf(err error) outcome {
	if err == nil {
		return outcome{code: shardapi.OK}
	}
	if o, ok := errors.AsType[outcome](err); ok {
		return o
	}
	if failed, ok := errors.AsType[leaseparts.ShardError](err); ok {
		return outcome{failed.Code, failed.RetryAfter}
	}
	if refused, ok := errors.AsType[*admission.RefusedError](err); ok {
		return outcome{shardapi.Refused, refused.RetryAfter}
	}
	return outcome{code: shardapi.Unknown}
}
