package statustable

import (
	"fmt"
	"io"
	"time"

	"example.com/keyspace.git/internal/host/adminapi"
)

// writeArchive says nothing of a continuous backup that is current, or that no replica has heard of.
func writeArchive(w io.Writer, s adminapi.Status, all bool) {
	var behind []string
	for _, shard := range s.Shards {
		var archived int64
		for _, r := range shard.AllReplicas() {
			archived = max(archived, r.Archived)
		}
		if age := time.Since(time.UnixMilli(archived)); archived > 0 && age > time.Minute {
			behind = append(behind, fmt.Sprintf("%s by %v", shard.Name, age.Truncate(time.Second)))
		}
	}
	if len(behind) > 0 {
		fmt.Fprintf(w, "\nThe continuous backup is BEHIND: %s. Start `keyspace backup --follow` again, or read in its log why it fails.\n", adminapi.Abridge(behind, all))
	}
}
