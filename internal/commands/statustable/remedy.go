package statustable

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/host/adminapi"
)

// WriteRemedy gives the command that ends the wait, if a shard lacks a majority while a replica of it waits to be proven.
// So that the command can be run as it stands, it ends with clusterFlags: those by which the status found the cluster, quoted for a shell.
func WriteRemedy(out io.Writer, s adminapi.Status, clusterFlags string) error {
	i := slices.IndexFunc(s.Shards, func(shard adminapi.ShardStatus) bool { return !shard.Committing && shard.AwaitsProof() })
	if i < 0 {
		return nil
	}
	vouch := strings.TrimSpace("keyspace vouch --silent-machines-are-off --accept-data-loss " + clusterFlags)
	_, err := fmt.Fprintf(out, `
Start the replicas that %s waits for, if you can. That loses nothing.
If their machines stay off, and no disk was put back from a copy, this command restarts every shard that waits. If either is untrue, it can lose acknowledged writes.

    %s

If data is gone for good, %s goes on without it, and may lose acknowledged writes.
`, s.Shards[i].Name, printable(vouch), "`keyspace recover --shard "+s.Shards[i].Name+"`")
	return err
}
