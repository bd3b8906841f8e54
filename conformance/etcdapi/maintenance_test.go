package etcdapi

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

func changeAlarm(t *testing.T, c *clientv3.Client, action pb.AlarmRequest_AlarmAction, kind pb.AlarmType, member uint64) (alarms []string, err error) {
	reply, err := pb.NewMaintenanceClient(c.ActiveConnection()).Alarm(within(t), &pb.AlarmRequest{Action: action, Alarm: kind, MemberID: member})
	for _, a := range reply.GetAlarms() {
		alarms = append(alarms, fmt.Sprint(a.Alarm, a.MemberID))
	}
	return slices.Sorted(slices.Values(alarms)), err
}

func (s *transcript) alarms(key string) {
	for _, step := range []*pb.AlarmRequest{
		{Action: pb.AlarmRequest_ACTIVATE},
		{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 1},
		{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 1},
		{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 2},
		{Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 1},
		{Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 1},
		{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT, MemberID: 3},
		{Action: pb.AlarmRequest_GET, Alarm: pb.AlarmType_CORRUPT},
		{Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 2},
		{Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_CORRUPT, MemberID: 3},
	} {
		alarms, err := changeAlarm(s.T, s.client, step.Action, step.Alarm, step.MemberID)
		s.note(fmt.Sprint(step.Action, step.Alarm, step.MemberID), err, alarms)
		s.tryEverything(key)
	}
}

func (s *transcript) tryEverything(key string) {
	ctx, conn, endpoint := within(s.T), s.client.ActiveConnection(), s.client.Endpoints()[0]
	alarms, err := changeAlarm(s.T, s.client, pb.AlarmRequest_GET, pb.AlarmType_NONE, 0)
	s.note("list", err, alarms)
	state, err := s.client.Status(ctx, endpoint)
	must(s.T, err)
	s.note("status", nil, len(state.Errors))
	for name, op := range []clientv3.Op{
		clientv3.OpPut(key, "v"), clientv3.OpGet(key), clientv3.OpDelete(key), clientv3.OpDelete(key, clientv3.WithPrefix()),
		clientv3.OpTxn(nil, nil, []clientv3.Op{clientv3.OpPut(key, "v")}), clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete(key)}, nil),
		clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet(key)}, nil),
	} {
		_, err := s.client.Do(ctx, op)
		s.note(fmt.Sprint("operation ", name), err)
	}
	_, err = pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600})
	s.note("grant", err)
	_, err = s.client.Revoke(ctx, 404)
	s.note("revoke", err)
	_, err = s.client.Compact(ctx, 1<<40)
	s.note("compact", err)
	for _, path := range []string{"/health?exclude=NOSPACE", "/health?exclude=CORRUPT&serializable=true", "/readyz/data_corruption", "/livez"} {
		code, body := fetch(s.T, 1, "GET", endpoint, path)
		s.note(path, nil, code, strings.TrimSpace(body))
	}
}

func TestAlarmsActAsEtcdsDo(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [pods, {name: events, stripes: 2}]"})
	record := func(endpoint, key string) []string {
		s := &transcript{T: t, client: cluster.Dial(nil, endpoint)}
		s.alarms(key)
		return s.lines
	}
	want := record(cluster.StartEtcd(0), podKey)
	for shard, key := range map[string]string{"": podKey, "pods": podKey, "events": eventKey} {
		for i, got := range record(cluster.Endpoints(shard)[0], key) {
			if got != want[i] {
				t.Errorf("the port of %q, line %d:\ngot  %s\nwant %s", shard, i, got, want[i])
			}
		}
	}
}

func TestAnAlarmStopsExpiryAndOutlivesARestore(t *testing.T) {
	t.Parallel()
	const config = "shards: [pods]"
	cluster := harness.Start(t, harness.Options{Config: config})
	pods := cluster.Client("pods")
	put(t, pods, podKey, "", clientv3.WithLease(grant(t, pods, 4)))
	unified := cluster.Client("")
	put(t, unified, podKey+"-on-a-copy", "", clientv3.WithLease(grant(t, unified, 4)))
	_, err := changeAlarm(t, pods, pb.AlarmRequest_ACTIVATE, pb.AlarmType_CORRUPT, 1)
	must(t, err)
	put(t, unified, defaultKey, "another shard goes on")
	expectWords(t, harness.Shard(cluster.Status(), "pods").Problem, "etcdctl alarm disarm")
	time.Sleep(5 * time.Second)

	saved := t.TempDir() + "/backup"
	_, err = cluster.Run("backup", saved, "--dir", cluster.Dir)
	must(t, err)
	restored := harness.New(t, harness.Options{Config: config, Args: []string{"--restore", saved}})
	restored.Launch()
	restored.WaitFor("pods to commit", func(s adminapi.Status) bool { return harness.Shard(s, "pods").Committing })
	pods = restored.Client("pods")
	if _, err := pods.Delete(within(t), podKey); rpctypes.Error(err) != rpctypes.ErrCorrupt || get(t, pods, podKey, clientv3.WithPrefix()).Count != 2 { //nolint:errorlint // etcd's errors are values
		t.Fatalf("a key has expired, or a delete gives %v", err)
	}
	_, err = pods.AlarmDisarm(within(t), &clientv3.AlarmMember{})
	must(t, err)
	eventually(t, "the keys to expire", func() bool { return get(t, pods, podKey, clientv3.WithPrefix()).Count == 0 })
}

func TestAnAlarmFreezesWritersThroughALeaderChange(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 2}]"})
	client := cluster.Client("events")
	var stop atomic.Bool
	var stored, refused atomic.Int64
	var writers errgroup.Group
	for writer := range 16 {
		writers.Go(func() error {
			for n := 0; !stop.Load(); n++ {
				switch _, err := client.Put(t.Context(), fmt.Sprint(eventKey, "/", writer, "/", n), ""); {
				case err == nil:
					stored.Add(1)
				case errors.Is(err, rpctypes.ErrNoSpace):
					refused.Add(1)
				default:
					return err
				}
			}
			return nil
		})
	}
	await := func(count *atomic.Int64) {
		from := count.Load()
		eventually(t, "more writes", func() bool { return count.Load() > from+200 })
	}
	keys := func() int64 { return get(t, client, eventKey, clientv3.WithPrefix(), clientv3.WithCountOnly()).Count }
	await(&stored)
	_, err := changeAlarm(t, client, pb.AlarmRequest_ACTIVATE, pb.AlarmType_NOSPACE, 1)
	must(t, err)
	frozen := keys()
	stripes := harness.Shard(cluster.Status(), "events").Replicas
	cluster.Kill(stripes[slices.IndexFunc(stripes, func(r adminapi.ReplicaStatus) bool { return r.Role == "leader" })].ID)
	if await(&refused); keys() != frozen {
		t.Errorf("the shard went from %d keys to %d under an alarm", frozen, keys())
	}
	_, err = client.AlarmDisarm(within(t), &clientv3.AlarmMember{})
	must(t, err)
	await(&stored)
	stop.Store(true)
	if must(t, writers.Wait()); keys() != stored.Load() {
		t.Errorf("%d writes were acknowledged, and %d are stored", stored.Load(), keys())
	}
}

func TestMoveLeaderIsSeenByEveryMember(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	endpoints := cluster.Endpoints("")
	first, second := cluster.Dial(nil, endpoints[0]), cluster.Dial(nil, endpoints[1])
	target := get(t, second, "health").Header.MemberId
	_, err := pb.NewMaintenanceClient(second.ActiveConnection()).MoveLeader(within(t), &pb.MoveLeaderRequest{TargetID: target})
	expectStatus(t, err, codes.FailedPrecondition, "not leader")
	_, err = first.MoveLeader(within(t), target)
	must(t, err)
	cluster.Kill(cluster.Leader("default"))
	for _, endpoint := range endpoints {
		eventually(t, "the new leader to show", func() bool {
			state, err := first.Status(within(t), endpoint)
			return err == nil && state.Leader == target
		})
	}
}

func TestARestrictedClientRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]\nadmission: {rules: [{prefix: /secret/, verbs: [put], deny: true}]}"})
	client := cluster.Client("")
	_, err := changeAlarm(t, client, pb.AlarmRequest_ACTIVATE, pb.AlarmType_NOSPACE, 1)
	expectStatus(t, err, codes.PermissionDenied)
	put(t, client, defaultKey, "still taken")
}
