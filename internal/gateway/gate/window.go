package gate

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// leastWindow requests may be under way though the store answers none. They show when it is back.
const leastWindow = 4

// A Window bounds how many requests of one sort the apiservers hold, however long those hang. Only the store's answers widen it,
// so an outage finds it hardly wider than the need of the moment before. It is safe for concurrent use.
type Window struct {
	most int

	mu         sync.Mutex
	size, open int
	waiting    list.List // of func(), which lets a request in
}

// NewWindow returns a window that grows up to the given size.
func NewWindow(most int) *Window { return &Window{most: most, size: leastWindow} }

// A Pass is one request's part of a Window. It must be ended.
type Pass struct {
	window *Window
	since  time.Time
	ended  sync.Once
}

// Enter never waits. verdict gets a pass, or nil if ctx ends first. As with Join, it must not wait either.
func (w *Window) Enter(ctx context.Context, verdict func(*Pass)) {
	letIn := func() { verdict(&Pass{window: w, since: time.Now()}) }
	w.mu.Lock()
	if w.open < w.size {
		w.open++
		w.mu.Unlock()
		letIn()
		return
	}
	defer w.mu.Unlock()
	waiter := w.waiting.PushBack(nil)
	stop := context.AfterFunc(ctx, func() {
		w.mu.Lock()
		w.waiting.Remove(waiter)
		w.mu.Unlock()
		verdict(nil)
	})
	waiter.Value = func() {
		if stop() {
			w.open++
			go letIn()
		}
	}
}

// End takes whether the request got the store's answer. Later calls do nothing, nor do those on nil.
func (p *Pass) End(answered bool) {
	if p != nil {
		p.ended.Do(func() { p.window.leave(answered, time.Since(p.since)) })
	}
}

func (w *Window) leave(answered bool, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open--; answered {
		w.size = min(w.open+leastWindow, w.most)
	} else if took >= overdueAfter {
		w.size = max(w.size-1, leastWindow)
	}
	for w.open < w.size && w.waiting.Len() > 0 {
		w.waiting.Remove(w.waiting.Front()).(func())()
	}
}
