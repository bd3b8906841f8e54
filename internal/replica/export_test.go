package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"example.com/keyspace.git/internal/replica/disk"
)

// Truncation is how far a replica has heard that all have the log, and below which entry it has dropped all that it had no reason to keep.
type Truncation struct{ Common, Recent uint64 }

// RunOn is Run on a disk of so many bytes, with the replica's files as wrap makes them. It also tells its Truncation, and how many keys a replica holds while it waits for room.
func RunOn(ctx context.Context, o Options, diskBytes int64, wrap func(disk.FS) disk.FS) error {
	p, err := newProcess(o)
	if err != nil {
		return err
	}
	p.diskReserve, p.files = reserveDisk(sizedDisk{p.files, diskBytes}, diskBytes, o.DataDir, p.self, o.Cluster)
	p.files = wrap(p.files)
	o.Admin.HandleFunc("GET /keys-without-room", func(w http.ResponseWriter, _ *http.Request) {
		if c := p.unwritable.Load(); c != nil {
			_, _ = fmt.Fprint(w, c.store.Load().Stats().Keys)
		}
	})
	o.Admin.HandleFunc("GET /truncation", p.withCore(func(c *core, w http.ResponseWriter, _ *http.Request) error {
		c.mu.Lock()
		defer c.mu.Unlock()
		return json.NewEncoder(w).Encode(Truncation{Common: uint64(c.truncator.common), Recent: c.truncator.recent.Load()})
	}))
	o.Admin.HandleFunc("POST /lengthen-replay", p.verb(func(c *core, _ *http.Request) error {
		c.saver.replay.applying.Add(int64(longestShortening))
		return nil
	}))
	return p.run(ctx)
}
