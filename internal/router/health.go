package router

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// checkTime is how long a health check waits for a replica.
const checkTime = 3 * time.Second

// A router has this many probes of a bulk shard wait this long for its revision. kube-apiserver gives each 2 s.
const mostProbes, probePatience = 64, 250 * time.Millisecond

// answerProbe says that kube-apiserver's health key is absent, whatever the state of the port's shard.
// Only a read gives a revision that is in order. Without one it is 0, which a later call takes for the current one.
func (p *port) answerProbe(ctx context.Context, body []byte, linearizable bool) []byte {
	s := p.home
	defer s.probes.Add(-1)
	if s.probes.Add(1) > mostProbes || !s.client.View().Healthy {
		return s.header(0)
	}
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	ticket := admission.Ticket{Level: admission.System, Cost: admission.Cost(0)}
	reply, buffer := s.read(ctx, ticket, shardclient.Read{Op: shardapi.OpRange, Body: body, Linearizable: linearizable, ByKey: true})
	if buffer.Recycle(); reply.Code != shardapi.OK {
		return s.header(0)
	}
	return s.header(reply.Revision)
}

type check func(context.Context) error

// keyGroups returns the clients of the Raft groups that have the shard's keys.
func (s *shard) keyGroups() []stripes.Shard {
	if striped, ok := stripes.Serving(s.client).(*stripes.Client); ok {
		return striped.Stripes()
	}
	return []stripes.Shard{s.client}
}

func commits(group stripes.Shard) bool { return group.View().Healthy }

// commitsAnyKey reports whether the shard takes writes, though perhaps not in every stripe.
func (s *shard) commitsAnyKey() bool {
	return commits(s.client) && slices.ContainsFunc(s.keyGroups(), commits)
}

// commitsEveryKey is the shard's health.
func (s *shard) commitsEveryKey() bool {
	return commits(s.client) && !slices.ContainsFunc(s.keyGroups(), func(group stripes.Shard) bool { return !commits(group) })
}

// serializableRead needs one replica of the port's shard, or of each of its stripes.
func (p *port) serializableRead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkTime)
	defer cancel()
	for _, group := range p.home.keyGroups() {
		if err := errorOf(group.Read(ctx, shardclient.Read{Op: shardapi.OpRevision})); err != nil {
			return err
		}
	}
	return nil
}

// linearizableRead needs a leader that commits in every group, which its beacons show without a read.
func (p *port) linearizableRead(context.Context) error {
	if !p.home.commitsEveryKey() {
		return outcome{code: shardapi.NoLeader}
	}
	return nil
}

// checkHealthRead fails the get of `etcdctl endpoint health` while any stripe is down. By itself it would need only its key's.
func (p *port) checkHealthRead(op *etcdwire.Op) error {
	probes := len(op.End) == 0 && !op.Serializable && p.cluster.IsHealthKey(op.Key) && !p.cluster.IsAPIServerHealthKey(op.Key)
	if probes && p.home.commitsAnyKey() && !p.home.commitsEveryKey() {
		return outcome{code: shardapi.NoLeader}
	}
	return nil
}

// alarms returns those of the port's shard, as last known if it does not answer at once.
func (p *port) alarms(ctx context.Context) shardapi.Advisories {
	if p.home.startGlance() {
		p.home.glance(ctx)
	}
	return p.home.knownAdvisories().Alarms()
}

// notFenced fails if an alarm or an export has stopped the port's shard for good, or if that is loading.
func (p *port) notFenced(ctx context.Context) error {
	if p.alarms(ctx).Has(shardapi.CorruptAlarm) {
		return errors.New("alarm activated: CORRUPT")
	}
	if p.home.movedOut.Load() || p.home.loading.Load() {
		return outcome{code: shardapi.Fenced}
	}
	return nil
}

// handleHealth serves etcd's three kinds of probe.
func (p *port) handleHealth(mux *http.ServeMux) {
	mux.HandleFunc("GET /health", func(w http.ResponseWriter, r *http.Request) {
		read, code, verdict := p.linearizableRead, http.StatusOK, map[string]string{"health": "true", "reason": ""}
		if r.URL.Query().Get("serializable") == "true" {
			read = p.serializableRead
		}
		if read(r.Context()) != nil {
			code, verdict = http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": "RAFT NO LEADER"}
		}
		for _, advisory := range p.alarms(r.Context()) {
			if name := alarmOf(advisory).Alarm.String(); !slices.Contains(r.URL.Query()["exclude"], name) {
				code, verdict = http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": "ALARM " + name}
			}
		}
		if p.home.movedOut.Load() {
			code, verdict = http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": "MOVED OUT"}
		} else if p.home.loading.Load() {
			code, verdict = http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": "LOADING"}
		}
		text, _ := json.Marshal(verdict) // strings always can be
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(code)
		_, _ = w.Write(text) // with no newline, as scripts compare it whole
	})
	// A router is no learner, and its restart brings no replica back. But probes that name those checks must still find them.
	absent := func(context.Context) error { return nil }
	handleChecks(mux, "/livez", map[string]check{"serializable_read": absent})
	handleChecks(mux, "/readyz", map[string]check{
		"serializable_read": p.serializableRead, "linearizable_read": p.linearizableRead, "data_corruption": p.notFenced, "non_learner": absent,
	})
}

// handleChecks serves all the checks at root, and each alone below it.
func handleChecks(mux *http.ServeMux, root string, checks map[string]check) {
	run := func(w http.ResponseWriter, r *http.Request, names ...string) {
		var report strings.Builder
		passed := true
		for _, name := range names {
			if err := checks[name](r.Context()); err != nil {
				passed = false
				fmt.Fprintf(&report, "[-]%s failed: %v\n", name, err)
			} else {
				fmt.Fprintf(&report, "[+]%s ok\n", name)
			}
		}
		if !passed {
			http.Error(w, report.String(), http.StatusServiceUnavailable)
			return
		}
		if !r.URL.Query().Has("verbose") {
			report.Reset()
		}
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = fmt.Fprintln(w, report.String()+"ok")
	}
	mux.HandleFunc("GET "+root, func(w http.ResponseWriter, r *http.Request) {
		excluded := func(name string) bool { return slices.Contains(r.URL.Query()["exclude"], name) }
		run(w, r, slices.DeleteFunc(slices.Sorted(maps.Keys(checks)), excluded)...)
	})
	for name := range checks {
		mux.HandleFunc("GET "+root+"/"+name, func(w http.ResponseWriter, r *http.Request) { run(w, r, name) })
	}
}

// serveHealth serves gRPC's health service. As in etcd, it knows only the server as
// a whole, which is serving whatever the state of its quorum. Watches end with ctx.
func serveHealth(ctx context.Context, server *rpc.Server) {
	serving := &health.HealthCheckResponse{Status: health.HealthCheckResponse_SERVING}
	statusOf := func(body []byte) ([]byte, error) {
		var request health.HealthCheckRequest
		if proto.Unmarshal(body, &request) != nil {
			return nil, etcdwire.ErrMalformed
		}
		if request.Service != "" {
			return encodeInts(int64(health.HealthCheckResponse_SERVICE_UNKNOWN)), status.Error(codes.NotFound, "unknown service")
		}
		return proto.Marshal(serving)
	}
	server.Unary(health.Health_Check_FullMethodName, func(call *rpc.Call) {
		if reply, err := statusOf(call.Body()); err != nil {
			reject(call, err)
		} else {
			call.Reply(reply)
		}
	})
	list, _ := proto.Marshal(&health.HealthListResponse{Statuses: map[string]*health.HealthCheckResponse{"": serving}}) // it is valid
	server.Unary(health.Health_List_FullMethodName, func(call *rpc.Call) { call.Reply(list) })
	server.Stream(health.Health_Watch_FullMethodName, until(ctx, func(stream *rpc.Stream) error {
		body, err := stream.Recv()
		if err != nil {
			return err
		}
		reply, err := statusOf(body)
		if reply == nil {
			return err
		}
		if err := stream.Send(reply); err != nil {
			return err
		}
		<-stream.Context().Done()
		return nil
	}))
}
