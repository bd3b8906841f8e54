// Package mirror chooses the steps by which a new stripe copies its keys and their history: see shardapi.Edition.
//
// All that a mirror knows of its copy is in its log, so any leader can take the next step, and a deposed one's is refused.
// A mirror drops its keys only once a compaction has passed it. That also voids its notes, however late they arrive.
// The package has no clock and does no I/O.
package mirror

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// The sources share stepBytes, down to leastPageBytes each. Each may go over by a key or a revision, so a step is cut at mostStepBytes.
	stepBytes, leastPageBytes, mostStepBytes = 2 << 20, 16 << 10, 4 << 20
	// One revision's changes must go in one entry. After the switch a mirror cannot begin anew, so it takes nearly all that a link can carry.
	revisionBytes, lastRevisionBytes = 16 << 20, 768 << 20
	// A mirror begins so many times from the shard's compaction. It then begins from the present, and the switch must wait for the history before that to go.
	triesFromCompaction = 2
	// A page of TTL leases has one for each so many of a read's MaxBytes. That is more than it takes, since the ordering group waits meanwhile.
	bytesPerLease = 256
)

// Order stands for the ordering group among a Round's Sources.
const Order = -1

// A Round is one look at the shard, perhaps a read of the groups that have the keys, and what follows from their replies.
type Round struct {
	// Sources are the stripes to put the Request to, once they have reached MinRevision. A shard without stripes is its own stripe 0.
	Sources     []int
	Read        shardapi.MirrorRead
	MinRevision int64

	shard     shardapi.Editions
	at        shardapi.MirrorPlace
	kind      shardapi.MirrorStepKind // 0 for no step
	from, try int64                   // of a BeginMirror
	note      shardapi.MirrorNote
	// noting says that the note is due, if the round leaves the mirror level.
	switched, noting bool
}

// Plan returns the next round of a stripe whose keys are in so many others. It does nothing unless that is a mirror that the shard wants.
func Plan(p *state.Progress, shard shardapi.Editions, sources int) Round {
	at, isMirror := p.Mirror()
	kept, revision := p.History()
	r := Round{shard: shard, at: at, switched: shard.Serving == p.Edition}
	if r.switched { // the sources have stopped there. Only a recovery leaves a mirror more to do than to replay the last changes
		r.shard.Revision, r.shard.Compacted = shard.SwitchedAt, min(shard.Compacted, shard.SwitchedAt)
	}
	r.note = shardapi.MirrorNote{Edition: p.Edition, Stripe: p.Stripe, Epoch: p.Epoch, Kept: kept, Through: at.Next - 1}
	switch {
	case !isMirror || shard.Planned != p.Edition || r.switched && shard.SwitchedAt == 0:
	case at.Next == 0 || at.Next < shard.Kept && !r.switched: // a recovery of any source moves Kept past all that it may have lost
		if r.try = at.Begun + 1; at.Next != 0 && at.Next>>shardapi.EpochShift != shard.Kept>>shardapi.EpochShift {
			r.try = 0 // a recovery has passed it, and may do so once more, which does not show that it is slow
		}
		r.kind, r.from = shardapi.BeginMirror, r.base(r.try)
	case !at.Leased:
		r.kind, r.Sources, r.MinRevision, r.Read.MaxBytes = shardapi.LeaseMirror, []int{Order}, shard.Revision, stepBytes
		return r
	case at.Exact:
		r.noting = !r.switched
		r.replay(r.shard.Revision)
	default:
		r.load(revision)
	}
	if r.MinRevision = max(r.Read.From, r.Read.Through); r.MinRevision > 0 {
		r.Sources = Sources(p.Stripe, p.Edition.Stripes, sources)
		r.Read.Stripe, r.Read.Stripes, r.Read.MaxBytes = p.Stripe, p.Edition.Stripes, max(stepBytes/len(r.Sources), leastPageBytes)
		if r.Read.RevisionBytes = revisionBytes; r.switched {
			r.Read.RevisionBytes = lastRevisionBytes
		}
	}
	return r
}

// After returns the round that follows a step, if the mirror is only repeating changes and has more of them to go.
// It may begin before that step is committed: were the step to fail, the next would be Superseded.
func (r Round) After(step *shardapi.MirrorStep) (Round, bool) {
	if step == nil || step.Kind != shardapi.ReplayMirror || step.To.Level || r.switched {
		return r, false
	}
	r.at, r.Read.From, r.noting = step.To, step.To.Next, false
	return r, true
}

// Request returns what to ask the Sources.
func (r Round) Request() (shardapi.Op, []byte) {
	if r.kind == shardapi.LeaseMirror {
		return shardapi.OpMirrorLeases, shardapi.LeasesRead{Edition: r.note.Edition, From: r.at.NextLease, Most: 1 + r.Read.MaxBytes/bytesPerLease}.Append(nil)
	}
	return shardapi.OpMirrorRead, r.Read.Append(nil)
}

// Sources returns those of so many former stripes that may have keys of one of a new edition's. A hash leaves the same remainder by any common divisor.
func Sources(stripe, stripes, former int) (sources []int) {
	divisor := stripes
	for rest := former; rest > 0; {
		divisor, rest = rest, divisor%rest
	}
	for i := stripe % divisor; i < former; i += divisor {
		sources = append(sources, i)
	}
	return sources
}

// base returns the revision at which to copy keys, in a mirror's try of that number.
func (r *Round) base(try int64) int64 {
	if try > triesFromCompaction {
		return r.shard.Revision
	}
	return r.shard.Compacted
}

func (r *Round) replay(through int64) {
	if r.at.Next <= through {
		r.kind, r.Read = shardapi.ReplayMirror, shardapi.MirrorRead{From: r.at.Next, Through: through}
	} else if r.switched {
		r.kind = shardapi.ReplayMirror
	}
}

// load copies a page of keys. Between pages it brings those that it has up to the base, so no compaction overtakes a long copy.
func (r *Round) load(ownRevision int64) {
	at, present, copied := r.at, r.shard.Revision, len(r.at.Cursor) == 0
	catchUp := func(to int64) {
		r.kind, r.Read = shardapi.LoadMirror, shardapi.MirrorRead{Keys: shardapi.KeyRange{End: at.Cursor}, From: at.Next, Through: to - 1}
	}
	switch base := r.base(at.Begun); {
	case at.Next > present: // by a replica that is behind
	case !copied && at.Next < base && !at.Level:
		catchUp(base)
	case !copied:
		r.kind, r.Read = shardapi.LoadMirror, shardapi.MirrorRead{Keys: shardapi.KeyRange{Start: at.Cursor}, From: at.Next}
	case ownRevision < at.Next:
		r.replay(present)
	case ownRevision+2 > present: // it took more steps than the shard had revisions
		r.noting, r.note.Needs = true, ownRevision+2
	default:
		catchUp(present)
	}
}

// Finish takes the replies of the Sources. It returns the step for the mirror's log and the note for the ordering group. Either may be nil.
func (r Round) Finish(replies []shardapi.Reply) (*shardapi.MirrorStep, *shardapi.MirrorNote) {
	if r.kind == shardapi.LeaseMirror {
		return r.copyLeases(replies[0]), nil
	}
	page, code := r.join(replies)
	switch {
	case code == shardapi.ResponseTooLarge: // it waits for a compaction to pass that revision, so there must be a later one
		r.note.Needs = r.at.Next + 1
		return nil, &r.note
	case code == shardapi.Compacted && r.switched: // the shard's compaction no longer tells what the sources have
		r.kind, r.from = shardapi.BeginMirror, r.base(r.try)
	case code != shardapi.OK:
		return nil, nil
	}
	step, to := &shardapi.MirrorStep{Kind: r.kind, From: r.at, Compacted: r.shard.Compacted, KVs: page.KVs}, r.at
	switch to.Steps++; {
	case r.kind == shardapi.BeginMirror && r.from <= 1: // the shard has all its history, and began with no keys
		to = shardapi.MirrorPlace{Steps: to.Steps, Begun: r.try, Next: 2, NextLease: math.MinInt64, Exact: true}
	case r.kind == shardapi.BeginMirror:
		to = shardapi.MirrorPlace{Steps: to.Steps, Begun: r.try, Next: r.from, NextLease: math.MinInt64, Cursor: []byte{0}}
	case len(r.Sources) == 0:
		to.Level = true
	case r.Read.Through == 0:
		to.Cursor, to.Level = page.Next, false
	default:
		to.Next, to.Level, to.Exact = page.Through+1, page.Through == r.Read.Through, r.kind == shardapi.ReplayMirror
	}
	if step.To = to; r.kind == 0 {
		step = nil
	} else if r.switched && r.kind == shardapi.ReplayMirror && to.Level {
		step.Kind = shardapi.OpenMirror
	}
	if r.noting && to.Level {
		return step, &r.note
	}
	return step, nil
}

func (r *Round) copyLeases(reply shardapi.Reply) *shardapi.MirrorStep {
	page, err := shardapi.ParseLeasePage(reply.Body)
	if reply.Code != shardapi.OK || err != nil {
		return nil
	}
	to := r.at
	if to.Steps, to.Leased = to.Steps+1, !page.More; page.More {
		to.NextLease = page.Leases[len(page.Leases)-1].ID + 1
	}
	return &shardapi.MirrorStep{Kind: shardapi.LeaseMirror, From: r.at, To: to, KVs: reply.Body}
}

// join makes one page of the sources', as far as all of them reach.
func (r *Round) join(replies []shardapi.Reply) (whole shardapi.MirrorPage, code shardapi.Code) {
	var lists [][]etcdwire.KeyValue
	whole.Through = r.Read.Through
	for _, reply := range replies {
		if reply.Code != shardapi.OK {
			return whole, reply.Code
		}
		page, err := shardapi.ParseMirrorPage(reply.Body)
		if err == nil && len(replies) == 1 {
			return page, shardapi.OK
		}
		kvs, kvsErr := etcdwire.ParseKeyValues(page.KVs)
		if err != nil || kvsErr != nil {
			return whole, shardapi.Malformed
		}
		if len(page.Next) > 0 && (whole.Next == nil || bytes.Compare(page.Next, whole.Next) < 0) {
			whole.Next = page.Next
		}
		lists, whole.Through = append(lists, kvs), min(whole.Through, page.Through)
	}
	if r.Read.Through == 0 {
		return joinKeys(slices.Concat(lists...), whole.Next), shardapi.OK
	}
	if whole = joinChanges(lists, whole.Through, r.Read.RevisionBytes); whole.Through < r.Read.From {
		return whole, shardapi.ResponseTooLarge
	}
	return whole, shardapi.OK
}

func joinKeys(kvs []etcdwire.KeyValue, end []byte) (page shardapi.MirrorPage) {
	slices.SortFunc(kvs, func(a, b etcdwire.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	for i := 0; i < len(kvs) && (end == nil || bytes.Compare(kvs[i].Key, end) < 0); i++ {
		if len(page.KVs) >= mostStepBytes {
			end = kvs[i].Key
		} else {
			page.KVs = kvs[i].Append(page.KVs, 2)
		}
	}
	page.Next = end
	return page
}

// joinChanges keeps the order of a transaction's changes. A revision that several stripes share goes in the order of its keys.
// It is a range delete, or a transaction from before the shard had stripes, which may change one key twice.
func joinChanges(lists [][]etcdwire.KeyValue, through int64, revisionBytes int) (page shardapi.MirrorPage) {
	type change struct {
		*etcdwire.KeyValue
		source int
	}
	var all []change
	for source, list := range lists {
		for i := range list {
			all = append(all, change{&list[i], source})
		}
	}
	slices.SortStableFunc(all, func(a, b change) int { return cmp.Compare(a.Mod, b.Mod) })
	for page.Through = through; len(all) > 0 && all[0].Mod <= page.Through; {
		n, began := 1, len(page.KVs)
		for n < len(all) && all[n].Mod == all[0].Mod {
			n++
		}
		if all[0].source != all[n-1].source {
			slices.SortStableFunc(all[:n], func(a, b change) int { return bytes.Compare(a.Key, b.Key) })
		}
		for _, c := range all[:n] {
			page.KVs = c.Append(page.KVs, 2)
		}
		if began >= mostStepBytes || len(page.KVs)-began > revisionBytes {
			page.KVs, page.Through = page.KVs[:began], all[0].Mod-1
		}
		all = all[n:]
	}
	return page
}
