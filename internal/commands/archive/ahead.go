package archive

import (
	"context"
	"io"
)

// readsAtOnce hides the round trips to object storage.
const readsAtOnce = 16

// An opener is storage whose Open must be called for a chain's segments in turn. It has the next few open already.
type opener struct {
	Storage
	begin   func(segment) <-chan opened
	cancel  context.CancelFunc
	rest    []segment
	opening []<-chan opened
}

type opened struct {
	io.ReadCloser
	err error
}

func openAhead(ctx context.Context, s Storage, chain []segment) *opener {
	ctx, cancel := context.WithCancel(ctx)
	return &opener{Storage: s, cancel: cancel, rest: chain, begin: func(g segment) <-chan opened {
		result := make(chan opened, 1)
		go func() {
			file, err := s.Open(ctx, g.file())
			result <- opened{file, err}
		}()
		return result
	}}
}

func (o *opener) Open(context.Context, string) (io.ReadCloser, error) {
	for len(o.opening) < readsAtOnce && len(o.rest) > 0 {
		o.opening, o.rest = append(o.opening, o.begin(o.rest[0])), o.rest[1:]
	}
	next := <-o.opening[0]
	o.opening = o.opening[1:]
	return next.ReadCloser, next.err
}

func (o *opener) stop() {
	o.cancel()
	for _, result := range o.opening {
		if unused := <-result; unused.err == nil {
			_ = unused.Close()
		}
	}
}
