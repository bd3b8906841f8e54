package replica

import (
	"context"
	"fmt"
	"net/http"

	"example.com/keyspace.git/internal/replica/disk"
)

// RunOn is Run with the replica's files as wrap makes them. It also tells how many keys a replica holds while it waits for room.
func RunOn(ctx context.Context, o Options, wrap func(disk.FS) disk.FS) error {
	p, err := newProcess(o)
	if err != nil {
		return err
	}
	p.files = wrap(p.files)
	o.Admin.HandleFunc("GET /keys-without-room", func(w http.ResponseWriter, _ *http.Request) {
		if c := p.unwritable.Load(); c != nil {
			_, _ = fmt.Fprint(w, c.store.Load().Stats().Keys)
		}
	})
	return p.run(ctx)
}
