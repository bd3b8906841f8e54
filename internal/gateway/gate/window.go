package gate

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// leastWindow requests may be under way though the store answers none. They show when it is back.
	leastWindow = 4
	// hungAfter is well over what a busy apiserver takes.
	hungAfter = 2 * time.Second
	// mostRemembered senders take a few megabytes.
	mostRemembered = 1 << 17
)

// A doubt is how likely a request is to hang, going by its sender's last one.
type doubt int

const (
	lastWasPrompt doubt = iota
	lastIsUnknown
	lastHung
	doubts
)

// A Window bounds how many requests of one sort the apiservers hold, however long those hang. Only the store's answers widen it,
// so an outage finds it hardly wider than the need of the moment before. A webhook may hang for only some senders,
// so its last places are kept for those whose requests were answered. It is safe for concurrent use.
type Window struct {
	most int

	mu       sync.Mutex
	size     int
	open     map[*Pass]struct{}
	waiting  [doubts]list.List // of *waiter
	arrivals uint64
	senders  map[uint64]doubt
}

type waiter struct {
	arrival uint64
	letIn   func()
}

// NewWindow returns a window that grows up to the given size.
func NewWindow(most int) *Window {
	return &Window{most: most, size: leastWindow, open: map[*Pass]struct{}{}, senders: map[uint64]doubt{}}
}

// A Pass is one request's part of a Window. It must be ended.
type Pass struct {
	window *Window
	sender uint64
	doubt  doubt
	since  time.Time
	giveUp func() // nil once it has been called
	ended  sync.Once
}

// Enter never waits. verdict gets a pass, or nil if ctx ends first. As with Join, it must not wait either. Sender 0 is not remembered.
// giveUp must make a request that has its pass fail soon, and not wait for that. Only StoreAnswers calls it.
func (w *Window) Enter(ctx context.Context, sender uint64, giveUp func(), verdict func(*Pass)) {
	w.mu.Lock()
	pass := &Pass{window: w, sender: sender, doubt: w.judge(sender), giveUp: giveUp}
	if w.hasPlace(pass.doubt) {
		w.place(pass)
		w.mu.Unlock()
		verdict(pass)
		return
	}
	defer w.mu.Unlock()
	w.arrivals++
	queue, waits := &w.waiting[pass.doubt], &waiter{arrival: w.arrivals}
	queued := queue.PushBack(waits)
	stop := context.AfterFunc(ctx, func() {
		w.mu.Lock()
		queue.Remove(queued)
		w.mu.Unlock()
		verdict(nil)
	})
	waits.letIn = func() {
		if queue.Remove(queued); stop() {
			w.place(pass)
			go verdict(pass)
		}
	}
}

// judge takes a sender's last request for hung if that is still under way, so that one sender cannot fill the window.
func (w *Window) judge(sender uint64) doubt {
	for p := range w.open {
		if sender != 0 && p.sender == sender {
			p.doubt = lastHung
			return lastHung
		}
	}
	if d, known := w.senders[sender]; known {
		return d
	}
	return lastIsUnknown
}

// hasPlace keeps a place, or an eighth of the widest window, for each lesser doubt. Requests that are going well do not count
// against that, or a steady stream of them would shut the doubted senders out.
func (w *Window) hasPlace(d doubt) bool {
	if len(w.open) >= w.size {
		return false
	}
	if d == lastWasPrompt || len(w.senders) == 0 { // then there is nobody to keep one for
		return true
	}
	mayHang, now := 0, time.Now()
	for p := range w.open {
		if p.doubt != lastWasPrompt || now.Sub(p.since) >= overdueAfter {
			mayHang++
		}
	}
	return mayHang < min(w.size-int(d), w.most-int(d)*w.most/8)
}

func (w *Window) place(p *Pass) {
	p.since, w.open[p] = time.Now(), struct{}{}
}

// End takes whether the request got the store's answer. Later calls do nothing, nor do those on nil.
func (p *Pass) End(answered bool) {
	if p != nil {
		p.ended.Do(func() { p.window.leave(p, answered, time.Since(p.since)) })
	}
}

func (w *Window) leave(p *Pass, answered bool, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if delete(w.open, p); answered {
		w.size = min(len(w.open)+leastWindow, w.most)
	} else if took >= overdueAfter {
		w.size = max(w.size-1, leastWindow)
	}
	switch {
	case p.giveUp == nil:
		w.remember(p.sender, lastHung)
	case took >= hungAfter || !answered && took >= overdueAfter:
		w.remember(p.sender, min(p.doubt+1, lastHung)) // once may have been the apiserver's fault
	case answered:
		w.remember(p.sender, lastWasPrompt)
	}
	w.letWaitersIn()
}

func (w *Window) letWaitersIn() {
	for next := w.next(); next != nil; next = w.next() {
		next.letIn()
	}
}

// hopeful counts the waiters whose senders are not known to hang.
func (w *Window) hopeful() int {
	return w.waiting[lastWasPrompt].Len() + w.waiting[lastIsUnknown].Len()
}

// Stalled reports whether senders that are not known to hang wait behind a request that is overdue. Either the store or a webhook holds that.
func (w *Window) Stalled() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for p := range w.open {
		if time.Since(p.since) >= overdueAfter {
			return w.hopeful() > 0
		}
	}
	return false
}

// StoreAnswers says that the store has just answered promptly, so that the requests which hang are a webhook's. The window opens fully.
// If senders that are not known to hang still wait, it gives up as many hung requests. Not counting those would let them take the apiservers' seats for Leases.
func (w *Window) StoreAnswers() {
	w.mu.Lock()
	w.size = w.most
	w.letWaitersIn()
	var giveUps []func()
	wanted := w.hopeful()
	for p := range w.open {
		if p.giveUp == nil {
			wanted--
		}
	}
	for p := range w.open {
		if len(giveUps) < wanted && p.giveUp != nil && time.Since(p.since) >= hungAfter {
			giveUps, p.giveUp = append(giveUps, p.giveUp), nil
		}
	}
	w.mu.Unlock()
	for _, giveUp := range giveUps {
		giveUp()
	}
}

func (w *Window) remember(sender uint64, d doubt) {
	if sender == 0 {
		return
	}
	if _, known := w.senders[sender]; !known && len(w.senders) >= mostRemembered {
		for anyone := range w.senders {
			delete(w.senders, anyone)
			break
		}
	}
	w.senders[sender] = d
}

// next returns the oldest waiter that there is a place for, or nil.
func (w *Window) next() (oldest *waiter) {
	for d := range doubts {
		if front := w.waiting[d].Front(); front != nil && w.hasPlace(d) {
			if first := front.Value.(*waiter); oldest == nil || first.arrival < oldest.arrival {
				oldest = first
			}
		}
	}
	return oldest
}
