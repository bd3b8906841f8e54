package simulation

import (
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const leasedPrefix = "leased-"

// A history is the one sequence of changes that all replicas and answers must
// fit. The first replica to apply an entry adds it, as a watcher would see it.
type history struct {
	*world
	epoch     uint64
	lastIndex uint64
	revision  int64 // the newest that any replica has applied
	outcomes  map[uint64]outcome
	leaders   map[[2]uint64]uint64 // by epoch and term
	rosters   map[[2]uint64]uint64 // their versions, by the history's name and the index

	versions   map[string][]version // by key, oldest first
	revisionOf map[string]int64     // by value
	refused    map[string]bool      // values whose put was answered with an error, or timed out and was then missed by a read
	doubted    map[string][]string  // by key, the values whose put timed out
	leases     map[string]*lease    // by key
	liveLeases int

	// clockGain is how far clocks have jumped ahead, each jump counted as no more than
	// the shard's clock follows. A lease may end early by what they gain while it runs.
	clockGain time.Duration

	newestAckedBegan time.Duration
	formerRevision   int64 // the newest of the epoch before
}

// An outcome is the state after an entry.
type outcome struct {
	term     uint64
	revision int64
	digest   uint32
	rules    uint64 // the cluster version
}

// A version is a key's value from a revision on; empty if the key was deleted.
type version struct {
	revision int64
	value    string
}

// A lease has times on a clock that includes history.clockGain.
type lease struct{ promisedUntil, endedAt time.Duration }

func newHistory(w *world) history {
	return history{
		world: w, lastIndex: 1, revision: 1, outcomes: map[uint64]outcome{}, leaders: map[[2]uint64]uint64{}, rosters: map[[2]uint64]uint64{},
		versions: map[string][]version{}, revisionOf: map[string]int64{}, refused: map[string]bool{}, doubted: map[string][]string{}, leases: map[string]*lease{},
	}
}

// beginEpoch starts afresh, as a forced recovery may lose any write. The new
// history begins when a replica has applied the epoch's jump.
func (h *history) beginEpoch() {
	fresh := newHistory(h.world)
	fresh.epoch, fresh.lastIndex, fresh.formerRevision = h.epoch+1, 0, h.revision
	*h = fresh
}

func (h *history) checkStatus(id uint64, s consensus.Status) {
	if s.Leader != id {
		return
	}
	term := [2]uint64{s.Name(), s.Term}
	if other := h.leaders[term]; other == 0 {
		h.leaders[term] = id
		h.counts["leader elected"]++
	} else if other != id {
		violated("replicas %d and %d both lead term %d", other, id, s.Term)
	}
}

// checkRoster checks the members that a replica would put in a snapshot.
func (h *history) checkRoster(p *process) {
	at := [2]uint64{p.node.Status().Name(), p.applied.Index}
	if want, known := h.rosters[at]; p.conf != nil && known && p.conf.Version != want {
		violated("entry %d left roster %d, and leaves %d on replica %d", p.applied.Index, want, p.conf.Version, p.id)
	} else if p.conf != nil {
		h.rosters[at] = p.conf.Version
	}
}

var everything, _ = proto.Marshal(&etcdserverpb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})

// checkApplied checks a replica that has applied an entry or restored a snapshot.
func (h *history) checkApplied(p *process) {
	if h.shard != nil {
		h.shard.checkApplied(p)
		return
	}
	if p.store.Stats().Epoch != h.epoch {
		return
	}
	if p.store.Stats().Incomplete {
		if p.node.Serving() {
			violated("replica %d serves without its history", p.id)
		}
		h.counts["entry applied without history"]++
		return
	}
	all, index := p.store.Read(shardapi.OpRange, everything, nil), p.applied.Index
	got := outcome{p.applied.Term, all.Revision, crc32.ChecksumIEEE(all.Body), uint64(p.store.Stats().Version)}
	want, known := h.outcomes[index]
	switch {
	case known && got != want:
		violated("replicas disagree, or a committed write is lost: entry %d gave %+v, and gives %+v on replica %d", index, want, got, p.id)
	case known:
		return
	case h.lastIndex == 0:
		h.adoptState(all)
	case index > h.lastIndex:
		h.addChanges(p)
	}
	h.outcomes[index], h.lastIndex, h.revision = got, index, all.Revision
}

func parsePage(r shardapi.Reply) *etcdserverpb.RangeResponse {
	page, err := shardapi.ParsePage(r.Body)
	must(err)
	var response etcdserverpb.RangeResponse
	must(proto.Unmarshal(page.KVs, &response))
	return &response
}

func (h *history) adoptState(all shardapi.Reply) {
	if all.Revision <= h.formerRevision {
		violated("a forced recovery reuses revision %d", all.Revision)
	}
	for _, kv := range parsePage(all).Kvs {
		h.add(string(kv.Key), version{kv.ModRevision, string(kv.Value)})
	}
}

func (h *history) addChanges(p *process) {
	if p.store.Stats().Revision == h.revision {
		return
	}
	ask := shardapi.ChangesRequest{From: h.revision + 1, Ranges: []shardapi.KeyRange{{}}, MaxBytes: math.MaxInt32}
	changes, err := shardapi.ParseChanges(p.store.Read(shardapi.OpChanges, ask.Append(nil), nil).Body)
	must(err)
	var response etcdserverpb.WatchResponse
	must(proto.Unmarshal(changes.Events, &response))
	for _, e := range response.Events {
		h.add(string(e.Kv.Key), version{e.Kv.ModRevision, string(e.Kv.Value)})
	}
}

func (h *history) add(key string, v version) {
	h.versions[key] = append(h.versions[key], v)
	if v.value == "" {
		h.liveLeases--
		h.lease(key).endedAt = h.now + h.clockGain
		h.checkLease(key)
		h.note("lease expired", "key", key)
		return
	}
	if earlier, ok := h.revisionOf[v.value]; ok {
		violated("write applied twice: %.12q at revisions %d and %d", v.value, earlier, v.revision)
	}
	if h.refused[v.value] {
		violated("refused or settled write applied: %.12q at revision %d", v.value, v.revision)
	}
	h.revisionOf[v.value] = v.revision
	if strings.HasPrefix(key, leasedPrefix) {
		h.liveLeases++
	}
}

// valueAt returns the zero version for a key that is absent.
func (h *history) valueAt(key string, revision int64) version {
	for _, v := range slices.Backward(h.versions[key]) {
		if v.revision <= revision && v.value == "" {
			break
		} else if v.revision <= revision {
			return v
		}
	}
	return version{}
}

// beginPut returns the check of a put's answer.
func (h *history) beginPut(key, value string) func(shardapi.Reply) {
	began, floor := h.now, h.revision
	return func(r shardapi.Reply) {
		switch r.Code {
		case shardapi.OK:
			if r.Revision <= floor || h.valueAt(key, r.Revision) != (version{r.Revision, value}) {
				violated("acknowledged write lost: %.12q, begun after revision %d, is not at revision %d", value, floor, r.Revision)
			}
			h.newestAckedBegan = max(h.newestAckedBegan, began)
			h.note("write acknowledged", "revision", r.Revision)
		case shardapi.Unknown:
			h.doubted[key] = append(h.doubted[key], value)
			h.note("write in doubt")
		default:
			if h.refused[value] = true; h.revisionOf[value] != 0 {
				violated("refused write applied: %.12q got code %d", value, r.Code)
			}
		}
	}
}

// beginRead returns the check of a linearizable read's answer. It must show all that any
// replica had applied when it began, since a watcher may have seen that. It settles the puts of its own key.
func (h *history) beginRead(key string) func(shardapi.Reply) {
	return ofPage(h.beginSettling(key, h.doubted[key]))
}

// beginWideRead is beginRead for one that settles the puts of every key, as a list does.
func (h *history) beginWideRead(key string) func(shardapi.Reply) {
	var doubted []string
	for _, other := range slices.Sorted(maps.Keys(h.doubted)) {
		doubted = append(doubted, h.doubted[other]...)
	}
	return ofPage(h.beginSettling(key, doubted))
}

func ofPage(check func(int64, *etcdserverpb.RangeResponse)) func(shardapi.Reply) {
	return func(r shardapi.Reply) {
		if r.Code != shardapi.Resend {
			check(r.Revision, parsePage(r))
		}
	}
}

func (h *history) beginSettling(key string, doubted []string) func(revision int64, found *etcdserverpb.RangeResponse) {
	floor := h.revision
	return func(revision int64, found *etcdserverpb.RangeResponse) {
		var got version
		for _, kv := range found.Kvs {
			got = version{kv.ModRevision, string(kv.Value)}
		}
		if revision < floor || got != h.valueAt(key, revision) {
			violated("stale read: %s is %.12q at revision %d, though the read began after revision %d", key, got.value, revision, floor)
		}
		for _, value := range doubted {
			if at := h.revisionOf[value]; at > revision {
				violated("a read at revision %d did not settle %.12q, which is at revision %d", revision, value, at)
			} else if at == 0 && !h.refused[value] {
				h.refused[value] = true
				h.note("write settled as absent")
			}
		}
		h.note("read answered", "revision", revision)
	}
}

// beginRenewal returns the check of the answer to a grant or keep-alive, which
// reports whether the lease was extended.
func (h *history) beginRenewal(key string) func(shardapi.Reply) bool {
	until := h.now + h.clockGain + leaseTTL
	return func(r shardapi.Reply) bool {
		var renewed etcdserverpb.LeaseKeepAliveResponse // a grant's response has the same fields
		if r.Code != shardapi.OK || proto.Unmarshal(r.Body, &renewed) != nil || renewed.TTL <= 0 {
			return false
		}
		l := h.lease(key)
		l.promisedUntil = max(l.promisedUntil, until)
		h.checkLease(key)
		return true
	}
}

func (h *history) lease(key string) *lease {
	if h.leases[key] == nil {
		h.leases[key] = &lease{}
	}
	return h.leases[key]
}

func (h *history) checkLease(key string) {
	if l := h.leases[key]; l.endedAt != 0 && l.endedAt < l.promisedUntil {
		violated("lease expired early: %s, by %v", key, l.promisedUntil-l.endedAt)
	}
}

func (h *history) leasesEnded() bool { return h.liveLeases == 0 }
