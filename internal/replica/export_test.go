package replica

import (
	"context"

	"example.com/keyspace.git/internal/replica/disk"
)

// RunOn is Run with the replica's files as wrap makes them.
func RunOn(ctx context.Context, o Options, wrap func(disk.FS) disk.FS) error {
	p, err := newProcess(o)
	if err != nil {
		return err
	}
	p.files = wrap(p.files)
	return p.run(ctx)
}
