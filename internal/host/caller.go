package host

import (
	"encoding/json"
	"os"

	"example.com/keyspace.git/internal/cluster/catalog"
)

// lineageID returns that of the catalog which the machine follows now, or 0.
func (d dir) lineageID() uint64 {
	var saved struct{ Lineage catalog.Lineage }
	text, _ := os.ReadFile(d.path("host.json")) // the process has started from it
	_ = json.Unmarshal(text, &saved)
	return saved.Lineage.ID
}
