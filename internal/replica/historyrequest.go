package replica

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

// A historyRequest is the least history that a follower has lately asked for, so that a snapshot fits on its disk. It holds back no writer.
type historyRequest struct {
	least atomic.Pointer[requestedHistory]
}

type requestedHistory struct {
	bytes int64
	until time.Duration
}

// shortenHistory serves POST /shorten-history?bytes=N, which a follower repeats for as long as it waits.
func shortenHistory(c *core, r *http.Request) error {
	bytes, err := strconv.ParseUint(r.FormValue("bytes"), 10, 63)
	if err == nil {
		c.compactTo.requested.note(int64(bytes), c.now())
	}
	return err
}

func (h *historyRequest) note(bytes int64, now time.Duration) {
	const lasts = 3 * compactEvery
	if least, ok := h.bytes(now); !ok || bytes <= least+least/8 { // since a follower's room varies
		h.least.Store(&requestedHistory{bytes, now + lasts})
	}
}

func (h *historyRequest) bytes(now time.Duration) (int64, bool) {
	if r := h.least.Load(); r != nil && now < r.until {
		return r.bytes, true
	}
	return 0, false
}
