package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/klauspost/compress/s2"

	"example.com/keyspace.git/internal/replica/state"
)

// stateWithin bounds the wait for a backup to begin.
const stateWithin = 5 * time.Second

// A StateSummary is the line of JSON that GET /state sends ahead of the state.
type StateSummary struct {
	Revision int64  `json:"revision"`
	Keys     int64  `json:"keys"`
	Epoch    uint64 `json:"epoch"`
	Edition  uint64 `json:"edition,omitempty"`
}

// Summarize returns the summary of a state.
func Summarize(s state.Stats) StateSummary {
	return StateSummary{Revision: s.Revision, Keys: s.Keys, Epoch: s.Epoch, Edition: s.Edition.Number}
}

// A Mark is a place in one history's log.
type Mark struct {
	History uint64 `json:"history"`
	Index   uint64 `json:"index"`
	// Revision, unless it is 0, is one at which the state must be readable.
	Revision int64 `json:"-"`
}

// Query returns the mark as GET /state takes it.
func (m Mark) Query() string {
	return fmt.Sprintf("history=%d&since=%d&revision=%d", m.History, m.Index, m.Revision)
}

// serveIndex answers with a Mark that covers every acknowledged write. Only a leader that a majority confirms can.
func (c *core) serveIndex(w http.ResponseWriter, r *http.Request) error {
	confirmed := make(chan bool, 1)
	c.readAfterWrites(1, func(ok bool) { confirmed <- ok })
	select {
	case ok := <-confirmed:
		if !ok {
			return errors.New("this replica does not lead")
		}
		s := c.status()
		return json.NewEncoder(w).Encode(Mark{History: s.History, Index: s.Applied})
	case <-r.Context().Done():
		return r.Context().Err()
	}
}

// serveState streams the whole state, compressed, for a backup. It holds every entry up to the request's Mark.
func (c *core) serveState(w http.ResponseWriter, r *http.Request) error {
	since, err := strconv.ParseUint(r.FormValue("since"), 10, 64)
	if err != nil {
		return fmt.Errorf("since: %w", err)
	}
	revision, err := strconv.ParseInt(cmp.Or(r.FormValue("revision"), "0"), 10, 64)
	if err != nil {
		return fmt.Errorf("revision: %w", err)
	}
	history, err := strconv.ParseUint(r.FormValue("history"), 10, 64)
	if err != nil {
		return fmt.Errorf("history: %w", err)
	}
	if err := c.awaitMark(r.Context(), Mark{History: history, Index: since, Revision: revision}, stateWithin); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), stateWithin)
	defer cancel()
	snapshot, err := c.saver.takeComplete(ctx)
	if err != nil {
		return errors.New("this replica is applying nothing")
	}
	defer snapshot.Close()
	if snapshot.stats.Dispute.Suspends(c.self.RaftID) {
		return errSuspended
	}
	if revision > 0 && !snapshot.Covers(revision) {
		return fmt.Errorf("this replica no longer holds revision %d", revision)
	}
	tooSlow := func() bool { return c.pinsTooMuch(snapshot.stats) }
	if err := snapshot.TrimDictionaries(keepWaiting(w, tooSlow)); err != nil {
		c.Log.Warn("could not prepare the state for a backup", "error", err)
		panic(http.ErrAbortHandler)
	}
	if err := json.NewEncoder(w).Encode(Summarize(snapshot.stats)); err != nil {
		return err
	}
	compressed := s2.NewWriter(impatientWriter{w, tooSlow}, s2.WriterConcurrency(1))
	_, err = snapshot.WriteTo(compressed)
	if err = cmp.Or(err, compressed.Close()); err != nil {
		c.Log.Warn("could not send the state for a backup", "error", err)
		panic(http.ErrAbortHandler) // so that the part that was sent does not pass for the whole
	}
	return nil
}

// awaitMark fails unless the replica soon has all up to a mark, and may serve it.
func (c *core) awaitMark(ctx context.Context, m Mark, within time.Duration) error {
	const lookEvery = 5 * time.Millisecond
	for deadline := time.Now().Add(within); ctx.Err() == nil && c.readable.Load() && time.Now().Before(deadline); time.Sleep(lookEvery) {
		switch s := c.status(); {
		case s.History != m.History:
			return errors.New("this replica holds data from another restore or recovery than its leader")
		case c.comparer.suspended():
			return errSuspended
		case s.Applied >= m.Index && s.Revision >= m.Revision:
			return nil
		}
		c.rouse()
	}
	return errors.New("this replica is behind")
}

// keepWaiting returns a function that sends a space each second, ahead of the summary, so that the caller does not take the replica for dead.
func keepWaiting(w http.ResponseWriter, tooSlow func() bool) func() error {
	sent := time.Now()
	return func() error {
		if tooSlow() {
			return errSlowBackup
		}
		if time.Since(sent) < time.Second {
			return nil
		}
		sent = time.Now()
		_, err := w.Write([]byte{' '})
		return cmp.Or(err, http.NewResponseController(w).Flush())
	}
}

// pinsTooMuch reports whether history has grown past its ceiling by its whole share, since a snapshot began.
// The leader refuses writes long before, so the snapshot is what holds it.
func (c *core) pinsTooMuch(began state.Stats) bool {
	stats := c.store.Load().Stats()
	return stats.HistoryBytes > max(c.historyCeiling(stats), began.HistoryBytes)+c.Share().HistoryBytes
}

var errSlowBackup = errors.New("the backup is read too slowly: the history that is kept for it has outgrown this replica's memory")

// An impatientWriter gives up on a reader that has stopped or is too slow, since its snapshot keeps history from being freed.
type impatientWriter struct {
	http.ResponseWriter
	tooSlow func() bool
}

func (w impatientWriter) Write(p []byte) (int, error) {
	control := http.NewResponseController(w.ResponseWriter)
	if err := control.SetWriteDeadline(time.Now().Add(time.Minute)); err != nil {
		return 0, err
	}
	var n int
	written := make(chan error)
	go func() {
		var err error
		n, err = w.ResponseWriter.Write(p)
		written <- err
	}()
	for look := time.Tick(tickEvery); !w.tooSlow(); {
		select {
		case err := <-written:
			return n, err
		case <-look:
		}
	}
	_ = control.SetWriteDeadline(time.Now()) // which worked above
	err := <-written
	return n, errors.Join(errSlowBackup, err)
}
