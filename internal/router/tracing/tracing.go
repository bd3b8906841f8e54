// Package tracing sends a router's requests to an OpenTelemetry collector, as spans of their callers' traces.
//
// A span is made after its request has been answered, from the times that the router takes in any case. So no request carries a context for it.
package tracing

import (
	"cmp"
	"context"
	"log/slog"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"example.com/keyspace.git/internal/router/traffic"
	"example.com/keyspace.git/internal/wire/rpc"
)

// AllRequests is the highest SamplingRate.
const AllRequests = 1_000_000

// Settings are those of etcd's --distributed-tracing flags.
type Settings struct {
	Enabled      bool
	Address      string
	ServiceName  string
	InstanceID   string // if it is empty, the router's ID
	SamplingRate int    // of each million requests that bring no trace
}

// A Tracer is safe for concurrent use. It drops the spans that its collector does not take in time.
type Tracer struct {
	provider *sdk.TracerProvider
	spans    trace.Tracer
}

// Start does not wait for the collector.
func Start(ctx context.Context, s Settings, router string, log *slog.Logger) (*Tracer, error) {
	exporter, err := otlptracegrpc.New(ctx, otlptracegrpc.WithInsecure(), otlptracegrpc.WithEndpoint(s.Address))
	if err != nil {
		return nil, err
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { log.Warn("cannot send spans", "error", err) }))
	provider := sdk.NewTracerProvider(
		sdk.WithBatcher(exporter),
		sdk.WithSampler(sdk.ParentBased(sdk.TraceIDRatioBased(float64(s.SamplingRate)/AllRequests))),
		sdk.WithResource(resource.NewSchemaless(
			attribute.String("service.name", s.ServiceName), attribute.String("service.instance.id", cmp.Or(s.InstanceID, router)), attribute.String("keyspace.router", router))))
	return &Tracer{provider, provider.Tracer("keyspace")}, nil
}

// Close gives the last spans a second to leave.
func (t *Tracer) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = t.provider.Shutdown(ctx) // a failure has been logged
}

// Record makes the span of a request that has ended, if that is sampled. Its child is the request's last attempt at the shard.
func (t *Tracer) Record(call *rpc.Trace, shard string, began time.Time, r traffic.Request) {
	ctx := propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": call.Parent})
	ctx, span := t.spans.Start(ctx, strings.TrimPrefix(call.Method, "/"), trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(began))
	if !span.IsRecording() {
		return
	}
	ended := began.Add(r.Took)
	span.SetAttributes(attribute.String("keyspace.shard", shard), attribute.String("keyspace.priority", r.Ticket.Level.String()),
		attribute.String("keyspace.client", r.Client.Name()), attribute.String("keyspace.tenant", r.Tenant()),
		attribute.String("keyspace.verb", r.Verb.String()), attribute.String("keyspace.outcome", r.Outcome.String()))
	if r.Outcome != traffic.OK {
		span.SetStatus(codes.Error, r.Outcome.String())
	}
	if r.AtShard > 0 {
		_, attempt := t.spans.Start(ctx, "at_shard", trace.WithTimestamp(ended.Add(-min(r.AtShard, r.Took))))
		attempt.End(trace.WithTimestamp(ended))
	}
	span.End(trace.WithTimestamp(ended))
}
