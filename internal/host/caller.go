package host

import (
	"encoding/json"
	"os"
)

// lineageID returns that of the catalog which the machine follows now, or 0.
func (d dir) lineageID() uint64 {
	lineage, _ := d.position()
	return lineage
}

// position also returns the revision of the machine's file.
func (d dir) position() (lineage, revision uint64) {
	var saved site
	text, _ := os.ReadFile(d.path("host.json")) // the process has started from it
	_ = json.Unmarshal(text, &saved)
	return saved.Lineage.ID, saved.Revision
}
