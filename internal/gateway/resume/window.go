package resume

import "sync"

// A window decides how much more an apiserver may send. It is safe for concurrent use.
//
// While the caller is behind, the gateway holds no more than the apiserver's first allowance and one frame. While it is not,
// the apiserver may go on with an unfinished frame, or one that is larger than that allowance would never end.
type window struct {
	mu         sync.Mutex
	uncredited int // bytes of the present answer, for which the apiserver may not yet send others
	unfinished int // bytes of a frame that is held back
	unread     int // bytes that the caller was given, and has yet to take
}

// answerEnded forgets what belonged to that answer.
func (w *window) answerEnded() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.uncredited, w.unfinished = 0, 0
}

// passing comes before bytes are given to the caller.
func (w *window) passing(bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unread += bytes
}

// received comes after bytes of the answer have been dealt with. Like taken, it returns how many more the apiserver may send.
func (w *window) received(bytes, unfinished int) (credit int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.uncredited, w.unfinished = w.uncredited+bytes, unfinished
	return w.creditLocked()
}

func (w *window) taken(bytes int) (credit int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unread -= bytes
	return w.creditLocked()
}

func (w *window) creditLocked() (credit int) {
	credit = w.uncredited
	if w.unread > 0 {
		credit = max(0, credit-w.unread-w.unfinished)
	}
	w.uncredited -= credit
	return credit
}
