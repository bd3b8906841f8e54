package linkqueue

import (
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/gateway/poll"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A heardWrite is to a caller that has lately sent something.
type heardWrite struct{ simulatedWrite }

func (w heardWrite) Progress() (poll.Progress, bool) {
	progress, ok := w.simulatedWrite.Progress()
	progress.Silence = 0
	return progress, ok
}

// The gateway's own link is idle. One event goes to each caller of a site, and then to a caller elsewhere.
func TestCallersBehindAThinLinkDelayNoOther(t *testing.T) {
	const callers, prompt = 150, 200 * time.Millisecond
	waitBehind := func(bitsPerSecond float64) (wait, site time.Duration) {
		w, began := window{size: firstWindow}, time.Now()
		now, drained := began, began
		awaitRoom := func() {
			for w.full(now) {
				now = now.Add(waitStep)
			}
		}
		each := time.Duration(8 * eventBytes / bitsPerSecond * float64(time.Second))
		for range callers {
			awaitRoom()
			drained = now.Add(max(drained.Sub(now), 0) + each)
			w.wrote(now, heardWrite{simulatedWrite{&now, drained.Add(time.Millisecond), time.Millisecond}}, eventBytes, false)
		}
		awaitRoom()
		return now.Sub(began), drained.Sub(began)
	}
	if wait, _ := waitBehind(1e9); wait > prompt {
		t.Errorf("with no thin link, the last caller waits for %v", wait)
	}
	var delayed error
	if wait, site := waitBehind(1e7); wait > site+prompt {
		t.Errorf("the last caller waits for %v, though the site has all after %v", wait, site)
	} else if wait > prompt {
		delayed = fmt.Errorf("a caller with a free link waits for %v", wait)
	}
	knownbug.Shows(t, "many callers behind one thin link delay every node's changes", delayed)
}
