package migrate

import (
	"fmt"
	"slices"
	"strings"
)

// A waiter for a lock or an election remembers its key's revision, and goes ahead once it finds no older key. Every key in etcd is newer
// than that revision, so one that is redirected between two of its calls would go ahead of the holder. Nothing tells a waiter's key
// from another leased one. So no cutover is made with a leased key that is neither Kubernetes' nor of a client that will be restarted.

// willRestart reports whether the operator has said that no client of a key is redirected.
func (m *exporter) willRestart(key string) bool {
	return slices.ContainsFunc(m.options.WillRestart, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (m *exporter) noteWaiter(kv *keyValue) {
	if key := string(kv.Key); kv.Version > 0 && kv.Lease != 0 && m.keepsOrder(kv) && !m.willRestart(key) {
		m.mayWait.Store(key, true)
	} else {
		m.mayWait.Delete(key)
	}
}

// checkNobodyWaits only tells, in a run that makes no cutover.
func (m *exporter) checkNobodyWaits() error {
	const named = 5
	var keys []string
	for key := range m.mayWait.Range {
		keys = append(keys, key.(string))
	}
	if slices.Sort(keys); len(keys) == 0 {
		return nil
	}
	err := fmt.Errorf("%d leased keys are not Kubernetes' objects, such as %q. If one is a lock's, a waiter that is redirected to etcd would pass the holder: "+
		"stop their clients before you put etcd in their reach, and name their prefixes in --will-restart", len(keys), keys[:min(named, len(keys))])
	if m.options.CutOver {
		return err
	}
	m.Say("%v", err)
	return nil
}
