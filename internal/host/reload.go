package host

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"reflect"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/pause"
)

const configPoll = 500 * time.Millisecond

// followAdmissionRules copies edits of the admission rules from the user's
// cluster file to cluster.yaml, which routers follow. Nothing else in the file
// takes effect by itself. handled is the file's text at the start.
func (l *Local) followAdmissionRules(ctx context.Context, handled []byte) {
	taken, _ := topology.ParseAdmission(handled) // none, if the file has gone
	for previous := handled; pause.For(ctx, configPoll); {
		text, err := os.ReadFile(l.config)
		// A file is read twice alike before it counts: half of one could lack a rule that denies.
		settled := err == nil && bytes.Equal(text, previous)
		previous = text
		if !settled || bytes.Equal(text, handled) {
			continue
		}
		rules, err := topology.ParseAdmission(text)
		if err == nil {
			err = l.takeAdmissionRules(taken, rules)
		}
		if err != nil {
			l.log.Error("the admission rules stay as they were", "file", l.config, "error", err)
		} else {
			taken = rules
		}
		handled = text
	}
}

// takeAdmissionRules takes an edit of the file's rules. It can lift only the denials that the file had.
func (l *Local) takeAdmissionRules(before, rules access.Config) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cancel == nil || reflect.DeepEqual(rules, l.cluster.Admission) {
		return nil
	}
	if len(l.cluster.Admission.DenialsNotIn(rules).DenialsNotIn(before).Rules) > 0 {
		return fmt.Errorf("the file lacks a rule that denies, which `keyspace apply` has added: copy it from %s", l.dir.clusterFile())
	}
	changed := l.cluster.WithAdmission(rules)
	if err := l.dir.saveCluster(changed); err != nil {
		return err
	}
	l.cluster = changed
	l.log.Info("admission rules changed", "file", l.config)
	return nil
}
