package migrate

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// A waiter for a lock or an election remembers its key's revision, and goes ahead once it finds no older key. Every key in etcd is newer
// than that revision, so one that is redirected between two of its calls would go ahead of the holder. So no cutover is made while one may wait.

// readOrWrite ends the keys of clientv3's read-write lock.
var readOrWrite = regexp.MustCompile(`/(read|write)/\d+$`)

// namedForLease ends a leader's key, which has another lease than that once it has resumed with a new session.
// Shorter numbers are taken for plain names.
var namedForLease = regexp.MustCompile(`/-?[0-9a-f]{8,16}$`)

// isOfLock reports whether a key is named as clientv3 and the Lock and Election services name theirs.
func isOfLock(kv *keyValue) bool {
	return kv.Lease != 0 && bytes.HasSuffix(kv.Key, fmt.Appendf(nil, "/%x", kv.Lease))
}

// lockKeys are the copied keys of locks and elections.
type lockKeys struct {
	mu sync.Mutex
	// excludes has for each the prefix under which it tolerates no other, which for a reader's is the key itself.
	// A resumed leader waits for nobody, and has none.
	excludes map[string]string
}

func (l *lockKeys) note(kv *keyValue) {
	key, prefix := string(kv.Key), ""
	if isOfLock(kv) {
		prefix = key[:strings.LastIndex(key, "/")+1]
	} else if kv.Lease != 0 && len(kv.Value) == 0 {
		switch at := readOrWrite.FindStringSubmatchIndex(key); {
		case at == nil:
		case key[at[2]:at[3]] == "write":
			prefix = key[:at[2]]
		default:
			prefix = key
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.excludes == nil {
		l.excludes = map[string]string{}
	}
	if l.excludes[key] = prefix; kv.Version == 0 || prefix == "" && (kv.Lease == 0 || !namedForLease.MatchString(key)) {
		delete(l.excludes, key)
	}
}

// contended returns the prefixes of the locks that may have a waiter. A lock also waits for those of longer names.
func (l *lockKeys) contended() []string {
	keys, prefixes := slices.Sorted(maps.Keys(l.excludes)), slices.Compact(slices.Sorted(maps.Values(l.excludes)))
	return slices.DeleteFunc(prefixes, func(prefix string) bool {
		first, _ := slices.BinarySearch(keys, prefix)
		return prefix == "" || first+1 == len(keys) || !strings.HasPrefix(keys[first+1], prefix)
	})
}

// willRestart reports whether the operator has said that no client of a key is redirected.
func (m *exporter) willRestart(key string) bool {
	return slices.ContainsFunc(m.options.WillRestart, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// checkNobodyWaits only tells, in a run that makes no cutover or cannot call it off.
func (m *exporter) checkNobodyWaits() error {
	const named = 5
	waited := slices.DeleteFunc(m.locks.contended(), m.willRestart)
	if len(waited) == 0 {
		return nil
	}
	err := fmt.Errorf("%d locks or elections may have a waiter, which would pass the holder if it were redirected to etcd, such as %q: "+
		"stop the waiters, or give --will-restart a prefix that holds no lock or whose clients you will all restart", len(waited), waited[:min(named, len(waited))])
	if m.options.CutOver && !m.cutOver {
		return err
	}
	m.Say("%v", err)
	return nil
}
