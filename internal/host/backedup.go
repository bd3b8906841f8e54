package host

import (
	"context"
	"os"
	"sync"
)

// The time of this file in a machine's directory is that of the last backup.
const backupMark = "backed-up"

// NoteBackup tells machines that a backup has just been finished, for their metrics. It reports whether any heard.
func (c *Client) NoteBackup(ctx context.Context) (heard bool) {
	ctx, cancel := context.WithTimeout(ctx, supervisorTimeout)
	defer cancel()
	var telling sync.WaitGroup
	var once sync.Once
	for _, m := range stores(c.Cluster) {
		telling.Go(func() {
			if c.Post(ctx, m.AdminAddress, "/backed-up", nil, nil) == nil {
				once.Do(func() { heard = true })
			}
		})
	}
	telling.Wait()
	return heard
}

// lastBackup returns a Unix time, or 0 if the machine has heard of none.
func (d dir) lastBackup() float64 {
	info, err := os.Stat(d.path(backupMark))
	if err != nil {
		return 0
	}
	return float64(info.ModTime().Unix())
}
