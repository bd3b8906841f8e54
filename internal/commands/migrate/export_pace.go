package migrate

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/commands/livecopy"
)

// etcd makes one revision for a request, and a shard can make them faster than that. No export could then keep every key's order
// and end. So when the rounds stay too long for a freeze, the prefixes that change most are copied in no order, but for the creation of their locks.

// A pace is how the ordering keeps up with the cluster.
type pace struct {
	began   time.Time     // of the last ordering
	took    time.Duration // by it
	backlog int           // its keys
	behind  int           // the rounds in a row that were too long, and left about as much to do
}

// outpaced takes the backlog of a new round. One slow round proves nothing, since etcd may have paused,
// unless it had much to do and was far too long. The next would then be longer still.
func (p *pace) outpaced(now time.Time, backlog int) bool {
	if p.behind++; now.Sub(p.began) < livecopy.LongestRound || p.took < livecopy.LongestRound/2 || backlog < p.backlog*3/4 {
		p.behind = 0
	}
	const much = 5000
	far := p.took > livecopy.MaxFreeze && p.backlog >= much
	p.began, p.backlog = now, backlog
	return p.behind >= 2 || p.behind == 1 && far
}

// isOfLock reports whether a key is named as clientv3 and the Lock and Election services name theirs.
func isOfLock(kv *keyValue) bool {
	return kv.Lease != 0 && bytes.HasSuffix(kv.Key, fmt.Appendf(nil, "/%x", kv.Lease))
}

// toOrder returns a key with the last revision of it that must keep its turn as its Mod, which is 0 if none must.
func (m *exporter) toOrder(kv keyValue) keyValue {
	givenUp := slices.ContainsFunc(m.unordered, func(prefix string) bool { return bytes.HasPrefix(kv.Key, []byte(prefix)) })
	switch lock := isOfLock(&kv); {
	case lock && givenUp: // locks and elections go by creation alone
		kv.Mod = kv.Create
	case !lock && (givenUp || m.isObject(&kv)):
		kv.Mod = 0
	}
	return kv
}

// keepPace gives up the order of at least half of the pending keys, if etcd cannot follow.
func (m *exporter) keepPace() {
	backlog := 0
	for _, l := range m.lines {
		backlog += len(l.pending)
	}
	if !m.pace.outpaced(time.Now(), backlog) {
		return
	}
	var keys []string
	for _, l := range m.lines {
		for key, kv := range l.pending {
			if !isOfLock(&kv) || kv.Create < kv.Mod {
				keys = append(keys, key)
			}
		}
	}
	if len(keys)*10 < backlog { // the rest are new keys of locks, and these few are not to blame
		return
	}
	for _, prefix := range busiest(keys, m.cluster.EtcdPrefix) {
		m.Say("the keys under %q change faster than etcd can take them in order, so only their locks and elections keep it", prefix)
		m.unordered = append(m.unordered, prefix)
	}
	m.pace.backlog, m.pace.behind = 0, 0
	for _, l := range m.lines {
		for key, kv := range l.pending {
			l.pending[key] = m.toOrder(kv)
		}
		maps.DeleteFunc(l.pending, func(_ string, kv keyValue) bool { return kv.Mod <= l.through })
		m.pace.backlog += len(l.pending)
	}
}

// busiest returns long prefixes that cover at least half of the keys. Those in Kubernetes' part of the store go first, as the least likely to be sorted.
func busiest(keys []string, kubernetes string) (prefixes []string) {
	for all := len(keys); len(keys) > all/2; {
		prefix := ""
		for {
			counts := map[string]int{}
			for _, key := range keys {
				if rest, under := strings.CutPrefix(key, prefix); under && strings.Contains(rest, "/") {
					counts[key[:len(prefix)+strings.Index(rest, "/")+1]]++
				}
			}
			maps.DeleteFunc(counts, func(_ string, n int) bool { return n*10 < all })
			if len(counts) == 0 {
				break
			}
			prefix = slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b string) int { return counts[a] - counts[b] })
			if counts[kubernetes] > 0 {
				prefix = kubernetes
			}
		}
		prefixes = append(prefixes, prefix)
		keys = slices.DeleteFunc(keys, func(key string) bool { return strings.HasPrefix(key, prefix) })
	}
	return prefixes
}
