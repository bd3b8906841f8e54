package presence

import (
	"context"
	"time"
)

// Confirm waits until the client of ctx has shown that it had not given up when Confirm was called, and returns its round trip.
// It reports false if ctx ends first.
func Confirm(ctx context.Context) (roundTrip time.Duration, present bool) {
	line, since := Of(ctx).Line, time.Now()
	if line == nil {
		return 0, ctx.Err() == nil
	}
	for heard := make(chan bool, 1); line.Seen().Asked.Before(since); { // the first answer may be to an earlier probe
		line.AwaitSeen(func(open bool) { heard <- open })
		select {
		case open := <-heard:
			if !open {
				return 0, false
			}
		case <-ctx.Done():
			return 0, false
		}
	}
	return line.Seen().RoundTrip, ctx.Err() == nil
}
