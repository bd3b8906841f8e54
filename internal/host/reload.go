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
// takes effect before a restart.
func (l *Local) followAdmissionRules(ctx context.Context) {
	current := l.cluster
	var previous, handled []byte
	for sleep(ctx, configPoll) {
		text, err := os.ReadFile(l.config)
		// A file is read twice alike before it counts: half of one could lack a rule that denies.
		settled := err == nil && bytes.Equal(text, previous)
		previous = text
		if !settled || bytes.Equal(text, handled) {
			continue
		}
		rules, err := topology.ParseAdmission(text)
		if err == nil && !reflect.DeepEqual(rules, current.Admission) {
			changed := current.WithAdmission(rules)
			if err = l.dir.saveCluster(changed); err == nil {
				current = changed
				l.log.Info("admission rules changed", "file", l.config)
			}
		}
		if err != nil {
			l.log.Error("the admission rules stay as they were", "file", l.config, "error", err)
		}
		handled = text
	}
}
