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
var namedForLease = regexp.MustCompile(`/-?[0-9a-f]{8,16}$`)

// namedForShortLease ends one too, and many a plain key. So it counts only if it has been put again, as it must be to change its lease.
var namedForShortLease = regexp.MustCompile(`/-?[1-9a-f][0-9a-f]{0,6}$`)

// isOfLock reports whether a key is named as clientv3 and the Lock and Election services name theirs.
func isOfLock(kv *keyValue) bool {
	return kv.Lease != 0 && bytes.HasSuffix(kv.Key, fmt.Appendf(nil, "/%x", kv.Lease))
}

// A lockKey is a copied key of a lock or an election.
type lockKey struct {
	// excludes is the prefix under which it tolerates no other, which for a reader's is the key itself.
	// A resumed leader waits for nobody, and has none.
	excludes string
	lease    int64
	// mayBePlain keeps it from counting against a key of the same lease. A session never excludes itself.
	mayBePlain bool
}

type lockKeys struct {
	mu   sync.Mutex
	keys map[string]lockKey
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
	if l.keys == nil {
		l.keys = map[string]lockKey{}
	}
	switch {
	case kv.Version == 0 || kv.Lease == 0:
		delete(l.keys, key)
	case prefix != "" || namedForLease.MatchString(key):
		l.keys[key] = lockKey{excludes: prefix, lease: kv.Lease}
	case kv.Version > 1 && namedForShortLease.MatchString(key):
		l.keys[key] = lockKey{lease: kv.Lease, mayBePlain: true}
	default:
		delete(l.keys, key)
	}
}

// contended returns the prefixes of the locks that may have a waiter. A lock also waits for those of longer names.
func (l *lockKeys) contended() []string {
	names, prefixes := slices.Sorted(maps.Keys(l.keys)), map[string]bool{}
	for name, waiter := range l.keys {
		if waiter.excludes == "" {
			continue
		}
		for i, _ := slices.BinarySearch(names, waiter.excludes); i < len(names) && strings.HasPrefix(names[i], waiter.excludes); i++ {
			if other := l.keys[names[i]]; names[i] != name && (!other.mayBePlain || other.lease != waiter.lease) {
				prefixes[waiter.excludes] = true
				break
			}
		}
	}
	return slices.Sorted(maps.Keys(prefixes))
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
