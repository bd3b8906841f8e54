package host

import (
	"bytes"
	"context"
	"os"
	"reflect"
	"time"

	"keyspace/internal/topology"
)

const configPoll = 500 * time.Millisecond

// followAdmissionRules copies edits of the admission rules from the user's
// cluster file to cluster.yaml, which routers follow. Nothing else in the file
// takes effect by itself. handled is the file's text at the start.
func (l *Local) followAdmissionRules(ctx context.Context, handled []byte) {
	for previous := handled; sleep(ctx, configPoll); {
		text, err := os.ReadFile(l.config)
		// A file is read twice alike before it counts: half of one could lack a rule that denies.
		settled := err == nil && bytes.Equal(text, previous)
		previous = text
		if !settled || bytes.Equal(text, handled) {
			continue
		}
		if err := l.takeAdmissionRules(text); err != nil {
			l.log.Error("the admission rules stay as they were", "file", l.config, "error", err)
		}
		handled = text
	}
}

func (l *Local) takeAdmissionRules(text []byte) error {
	rules, err := topology.ParseAdmission(text)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil || l.cancel == nil || reflect.DeepEqual(rules, l.cluster.Admission) {
		return err
	}
	changed := l.cluster.WithAdmission(rules)
	if err := l.dir.saveCluster(changed); err != nil {
		return err
	}
	l.cluster = changed
	l.log.Info("admission rules changed", "file", l.config)
	return nil
}
