package wal

import (
	"fmt"

	"example.com/keyspace.git/internal/wire/version"
)

// Required returns the cluster version that a build must know to open this log. It never waits.
func (l *Log) Required() version.Number { return version.OfFormat(l.format.Load()) }

// Require durably shuts out the builds that do not know a version. It never lowers Required.
func (l *Log) Require(n version.Number) error {
	l.tail.Lock()
	defer l.tail.Unlock()
	err := l.Err()
	if err != nil || n <= l.Required() {
		return err
	}
	if err = l.syncHeader(n.Format()); err != nil {
		err = fmt.Errorf("raise the log's format: %w", err)
		l.fail(err)
	}
	return err
}
