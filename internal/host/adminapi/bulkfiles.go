package adminapi

import "example.com/keyspace.git/internal/replica/disk"

// BulkFiles returns files for writing a lot into path. On one of the cluster's own
// machines they follow the same pace as its bulk shards, so that leases do not suffer.
func (c *Client) BulkFiles(path string) (disk.FS, error) {
	if c.local == nil {
		return disk.OS(), nil
	}
	return disk.ForReplica(disk.Options{Dir: path, RunDir: c.local.RunDir(), Bulk: true})
}
