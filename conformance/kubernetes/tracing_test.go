package kubernetes

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	trace "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/conformance/harness"
)

// spans is an OpenTelemetry collector.
type spans struct {
	collector.UnimplementedTraceServiceServer
	byID sync.Map // of *trace.Span
}

func (s *spans) Export(_ context.Context, r *collector.ExportTraceServiceRequest) (*collector.ExportTraceServiceResponse, error) {
	for _, process := range r.GetResourceSpans() {
		for _, scope := range process.GetScopeSpans() {
			for _, span := range scope.GetSpans() {
				s.byID.Store(string(span.GetSpanId()), span)
			}
		}
	}
	return &collector.ExportTraceServiceResponse{}, nil
}

// ancestry returns the text of a span, and then of each above it that has come.
func (s *spans) ancestry(id any) (texts []string) {
	for found, ok := s.byID.Load(id); ok; {
		span := found.(*trace.Span)
		texts = append(texts, span.String())
		found, ok = s.byID.Load(string(span.GetParentSpanId()))
	}
	return texts
}

func TestRoutersContinueTheAPIServersTraces(t *testing.T) {
	needKubernetes(t)
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var got spans
	server, address := grpc.NewServer(), listener.Addr().String()
	collector.RegisterTraceServiceServer(server, &got)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	store := harness.Start(t, harness.Options{
		Config: "shards: [{name: default, replicas: 1}]", Args: []string{"--enable-distributed-tracing", "--distributed-tracing-address", address},
	})
	config := (&controlPlane{t: t, dir: t.TempDir()}).write("tracing.yaml",
		[]byte("apiVersion: apiserver.config.k8s.io/v1beta1\nkind: TracingConfiguration\nsamplingRatePerMillion: 1000000\nendpoint: "+address))
	p := startAPIServers(t, append(kubeFlags(t, store), "--tracing-config-file="+config)...)
	_, err = p.client(0, adminToken).CoreV1().Secrets("kube-system").Create(t.Context(),
		&core.Secret{ObjectMeta: named("hidden"), StringData: map[string]string{"key": "hidden"}}, metav1.CreateOptions{})
	must(t, err)

	eventually(t, patience, "the span of the Secret's write, under that of its request", func() bool {
		for id := range got.byID.Range {
			line := got.ancestry(id)
			if len(line) < 3 || !strings.Contains(line[0], "at_shard") || !strings.Contains(line[1], "etcdserverpb.KV/Txn") || !strings.Contains(line[1], "/registry/secrets/kube-system/") {
				continue
			}
			if strings.Contains(line[0]+line[1], "hidden") {
				t.Fatal("a span has the key or the value:", line[:2])
			}
			return slices.ContainsFunc(line[2:], func(text string) bool { return strings.Contains(text, "/api/v1/namespaces/kube-system/secrets") })
		}
		return false
	})
}
