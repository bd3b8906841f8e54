package host

import (
	"encoding/json"
	"os"
	"slices"

	"example.com/keyspace.git/internal/cluster/quota"
)

// savedCaps returns the caps that the machine's routers follow.
func (d dir) savedCaps() (caps quota.Ledger) {
	text, _ := os.ReadFile(d.path("run", quota.LedgerFile)) // no file, no caps
	_ = json.Unmarshal(text, &caps)
	return caps
}

func (d dir) saveCaps(caps quota.Ledger) error {
	if slices.EqualFunc(caps, d.savedCaps(), func(a, b quota.TimedCap) bool { return a.Cap == b.Cap && a.Until.Equal(b.Until) }) {
		return nil
	}
	text, err := json.Marshal(caps)
	if err != nil {
		return err
	}
	return d.writeFile(d.path("run", quota.LedgerFile), text)
}
