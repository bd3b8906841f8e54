package main

import (
	"context"
	"log/slog"

	"golang.org/x/time/rate"
	"k8s.io/klog/v2"
)

// Kubernetes' libraries log each audit record that is lost and each value that cannot be decrypted. In a flood that would fill the disk, or block.
const libraryLinesPerSecond, libraryLinesAtOnce = 1, 20

// limitLibraryLog sends their lines to the gateway's own log, and drops those past the limit.
func limitLibraryLog(log *slog.Logger) {
	klog.SetSlogLogger(slog.New(limitedHandler{log.Handler(), rate.NewLimiter(libraryLinesPerSecond, libraryLinesAtOnce)}))
}

// A limitedHandler shares its limit with those that are derived from it.
type limitedHandler struct {
	slog.Handler
	limit *rate.Limiter
}

func (h limitedHandler) Handle(ctx context.Context, record slog.Record) error {
	if !h.limit.Allow() {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

func (h limitedHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return limitedHandler{h.Handler.WithAttrs(attrs), h.limit}
}

func (h limitedHandler) WithGroup(name string) slog.Handler {
	return limitedHandler{h.Handler.WithGroup(name), h.limit}
}
