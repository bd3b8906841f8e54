package gateway

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/direct"
	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

const checkPollEvery = 50 * time.Millisecond

// A Verdict says what a gateway would do with one kind of write.
type Verdict struct {
	Op clearance.Op
	// WhyForwarded is nil if the gateway would write directly.
	WhyForwarded error
}

// Check tests one apiserver as a gateway with these options would, and serves nobody. It waits up to patience for evidence that is lacking.
func Check(ctx context.Context, o Options, apiserver string, patience time.Duration) ([]Verdict, error) {
	credentials, err := o.Files.Read()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	apiservers, err := upstream.New(ctx, []string{apiserver}, nil, credentials)
	if err != nil {
		return nil, err
	}
	apiservers.Probe(ctx, o.Log)
	if !apiservers.Ready() {
		return nil, errors.New("the gateway could not use this apiserver")
	}
	writer, err := direct.Start(ctx, *o.Direct, apiservers, nil, 0, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(patience)
	for {
		verdicts, conclusive := verdictsOf(writer.Clearance)
		if conclusive || time.Now().After(deadline) {
			return verdicts, nil
		}
		if !pause.For(ctx, checkPollEvery) {
			return nil, ctx.Err()
		}
	}
}

func verdictsOf(c *clearance.Clearance) (verdicts []Verdict, allConclusive bool) {
	allConclusive = true
	for _, op := range c.Ops {
		conclusive, reason := c.WhyForwarded(op)
		verdicts, allConclusive = append(verdicts, Verdict{op, reason}), allConclusive && conclusive
	}
	return verdicts, allConclusive
}
