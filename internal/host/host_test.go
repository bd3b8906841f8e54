package host

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyspace/internal/replica"
	"keyspace/internal/topology"
)

func parse(t *testing.T, text string) *topology.Cluster {
	t.Helper()
	c, err := topology.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

const largeDisk = 1e13

func TestOneLargeMachineHoldsTheFullSize(t *testing.T) {
	c := topology.Default(topology.DefaultPort)
	for name, least := range map[string]int64{"events": 9e9, "pods": 11e9, "default": 2e9, "nodes": 600e6, "leases": 600e6} {
		if got := shardShare(c, c.Shard(name), capacity{128e9, largeDisk}).BudgetBytes; got < least {
			t.Errorf("%s gets %d bytes, and needs %d", name, got, least)
		}
	}
}

func TestFullShardsFitTheMachine(t *testing.T) {
	for _, text := range []string{
		"name: standard",
		"shards: [leases, pods, {name: events, partitions: 8}]",
		"shards: [leases, events, {name: pods, budget: 1GB}]",
		"machines: [{name: a, address: localhost}, {name: b, address: localhost}, {name: c, address: localhost}]",
	} {
		for _, memory := range []float64{16e9, 24 << 30, 128e9} {
			c, used := parse(t, text), 0.0
			for _, shard := range c.Shards {
				share := shardShare(c, shard, capacity{memory, largeDisk})
				used += float64(len(shard.Replicas)) * float64(share.BudgetBytes+share.HistoryBytes) * memoryPerByte
			}
			if used += float64(len(members(c))) * leastHeadroom; used > memory*usableMemory {
				t.Errorf("%q needs %.1f GB of %.1f", text, used/1e9, memory/1e9)
			}
		}
	}
}

func TestTheTightestResourceSetsTheBudget(t *testing.T) {
	c := parse(t, "machines: [a, b, {name: c, memory: 8GB}]")
	if got := shardShare(c, c.Shard("events"), capacity{128e9, largeDisk}).BudgetBytes; got > 3e9 {
		t.Errorf("events may hold %d bytes, and one of its machines has 8 GB for everything", got)
	}
	if got := shardShare(c, c.Shard("events"), capacity{128e9, 2e9}).BudgetBytes; got > 1e9 {
		t.Errorf("events may hold %d bytes on a disk of 2 GB", got)
	}
}

func TestOnlyTheNewestLeaderCounts(t *testing.T) {
	shard := ShardStatus{Replicas: []ReplicaStatus{
		{Role: replica.RoleLeader, Term: 2, progressing: true}, {Role: replica.RoleLeader, Term: 3}, {Role: replica.RoleFollower, Term: 3},
	}}
	if shard.judge(); shard.Healthy || shard.Replicas[0].Role != replica.RoleFollower || shard.Replicas[1].Role != replica.RoleLeader {
		t.Errorf("a deposed leader was believed: %+v", shard)
	}
	shard = ShardStatus{Replicas: []ReplicaStatus{{Role: replica.RoleLeader, progressing: true}, {Role: RoleDown}, {Role: "recovering"}}}
	if shard.judge(); shard.Healthy {
		t.Error("a leader with no majority is healthy")
	}
}

func TestALargeTableShowsWhatIsWrong(t *testing.T) {
	var status Status
	for range 1000 {
		status.Shards = append(status.Shards, ShardStatus{Name: "fine", Healthy: true})
	}
	status.Shards[700] = ShardStatus{Name: "broken", Replicas: []ReplicaStatus{
		{Role: RoleDown, ProcessStatus: ProcessStatus{ID: "broken-1", Problem: "odd\x1b[2J\nwords"}},
	}}
	var table strings.Builder
	if err := status.WriteTable(&table, false); err != nil {
		t.Fatal(err)
	}
	if text := table.String(); strings.Count(text, "\n") > 30 || !strings.Contains(text, "DOWN") || !strings.Contains(text, "odd [2J words") {
		t.Errorf("the table is\n%s", text)
	}
}

func TestProfilesStayOnTheMachine(t *testing.T) {
	handler := guard(nil, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for _, test := range []struct {
		from, path string
		want       int
	}{
		{"127.0.0.1:5", "/debug/pprof/heap", http.StatusOK},
		{"192.0.2.7:5", "/debug/pprof/heap", http.StatusForbidden},
		{"192.0.2.7:5", "/metrics", http.StatusOK},
	} {
		request, reply := httptest.NewRequest(http.MethodGet, test.path, nil), httptest.NewRecorder()
		request.RemoteAddr = test.from
		if handler.ServeHTTP(reply, request); reply.Code != test.want {
			t.Errorf("%s from %s: status %d", test.path, test.from, reply.Code)
		}
	}
}

func TestAWebPageCannotReachLoopbackUnderItsOwnName(t *testing.T) {
	server, err := serveAdmin("127.0.0.1:0", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	for name, want := range map[string]int{
		"127.0.0.1:5": http.StatusOK, "[::1]:5": http.StatusOK, "localhost:5": http.StatusOK,
		"page.example:5": http.StatusForbidden, "page.example": http.StatusForbidden,
	} {
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		request, reply := httptest.NewRequestWithContext(ctx, http.MethodGet, "/state", nil), httptest.NewRecorder()
		request.Host = name
		if server.Handler.ServeHTTP(reply, request); reply.Code != want {
			t.Errorf("%s: status %d", name, reply.Code)
		}
	}
}

func TestLogLinesAreBounded(t *testing.T) {
	name := filepath.Join(t.TempDir(), "x.log")
	log := newLogFile(name)
	if _, err := log.Write(bytes.Repeat([]byte("x"), 1<<20)); err != nil {
		t.Fatal(err)
	}
	log.Close()
	<-log.done
	if text, err := os.ReadFile(name); err != nil || len(text) != maxLineBytes+1 {
		t.Errorf("the log has %d bytes, error %v", len(text), err)
	}
}

func TestReservedRangesDoNotOverlap(t *testing.T) {
	seen := map[int]bool{}
	for range 12 {
		port, reservation, err := ReservePorts()
		if err != nil || seen[port] {
			t.Fatalf("port %d, error %v", port, err)
		}
		defer reservation.Close()
		seen[port] = true
	}
}

// startIdle starts a cluster whose processes exit at once: these tests are about what comes before.
func startIdle(t *testing.T, dir string, port int) error {
	t.Helper()
	local, err := StartLocal(t.Context(), LocalOptions{Executable: "true", Dir: dir, Port: port, NoRestart: true})
	if err == nil {
		local.Stop()
		err = Release(dir)
	}
	return err
}

func TestFounding(t *testing.T) {
	dir := t.TempDir()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	exists := func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	}
	check(os.MkdirAll(filepath.Join(dir, "data", "pods-1", "half-made"), 0o700))
	if err := startIdle(t, dir, 0); err == nil || !exists("data/pods-1/half-made") {
		t.Fatalf("data of unknown origin was founded over: %v", err)
	}
	check(os.WriteFile(filepath.Join(dir, foundingMark), nil, 0o600))
	check(startIdle(t, dir, 0))
	if exists("data/pods-1/half-made") || !exists("data/pods-2") || exists(foundingMark) {
		t.Fatal("an interrupted founding was not done again")
	}
	check(os.RemoveAll(filepath.Join(dir, "data")))
	check(startIdle(t, dir, 0))
	if exists("data/pods-2") {
		t.Fatal("wiped replicas were founded again")
	}
}

func TestATakenPortStopsEverything(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	if err := startIdle(t, t.TempDir(), port); err == nil || !strings.Contains(err.Error(), "cannot have its port") {
		t.Errorf("got %v", err)
	}
}
