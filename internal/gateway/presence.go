package gateway

import (
	"context"
	"sync"
	"time"
)

// A presence is the context of a framed request, and ends when its caller leaves. The zero value has not ended.
//
// Most requests only ask for Err, and give AfterFunc one function. That needs no channel and no map, which a standard context would make for each.
// Whatever else is asked of it goes to a standard one, which it makes then. journal/cheaper-events.md has what this gains.
type presence struct {
	mu       sync.Mutex
	left     bool
	hadFirst bool
	first    func() // until it is run or stopped
	standard context.Context
	cancel   context.CancelFunc
}

func (p *presence) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cancel != nil {
		p.cancel()
	}
	p.left = true
	if p.first != nil {
		go p.first()
		p.first = nil
	}
}

// AfterFunc is that of package context.
func (p *presence) AfterFunc(f func()) (stop func() bool) {
	p.mu.Lock()
	isFirst := !p.hadFirst && !p.left
	if isFirst {
		p.hadFirst, p.first = true, f
	}
	p.mu.Unlock()
	if !isFirst {
		return context.AfterFunc(p.asStandard(), f)
	}
	return p.stopFirst
}

func (p *presence) stopFirst() (stopped bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	stopped, p.first = p.first != nil, nil
	return stopped
}

func (p *presence) asStandard() context.Context {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.standard == nil {
		p.standard, p.cancel = context.WithCancel(context.Background())
		if p.left {
			p.cancel()
		}
	}
	return p.standard
}

func (p *presence) Err() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.left {
		return context.Canceled
	}
	return nil
}

func (p *presence) Done() <-chan struct{}       { return p.asStandard().Done() }
func (p *presence) Value(key any) any           { return p.asStandard().Value(key) }
func (p *presence) Deadline() (time.Time, bool) { return time.Time{}, false }
