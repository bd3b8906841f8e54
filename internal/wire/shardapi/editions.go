package shardapi

import (
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/version"
)

// A shard changes its number of stripes by changing all of them, for those of a new edition.
//
// Invariant: every revision belongs to one edition, and the edition that serves has all the history that the shard keeps.
//
// A new stripe begins as a mirror. It copies its keys as of the shard's compaction, and then repeats their changes in the same
// revisions. Once every mirror has the whole history and is level, the ordering group switches, in one entry, at its present revision:
//
//   - It gives the old stripes no later revision. They retire, and answer Restriped to each write that has not run. A write that
//     has run still gets its outcome from its session, so a router that sends only the Restriped ones again runs none twice.
//   - Each mirror repeats the changes up to the switch, and opens. Only then does it take writes, report them, and follow directives.
//
// An hour's flood leaves too many TTL leases to send at the switch. So a mirror copies them first, and the ordering group lists
// each ID that begins or ends from the plan on. Any other lease was the same whenever it was copied, so the stripe adopts those.
//
// No key is ever in two stripes that serve, and no read or watch needs two editions. A shard without stripes is its own edition 0,
// and becomes the ordering group at the switch. Only that group's log decides between the switch and a calling off.

// The operations of a change of stripes.
const (
	OpPlanEdition Op = iota + 44 // Edition, to the ordering group. With no Stripes it calls that one off, unless it serves already
	OpNoteMirror                 // MirrorNote, to the ordering group
	OpMirror                     // MirrorStep, to a mirror
)

// The reads of a change of stripes.
const (
	OpEditions     Op = iota + 108 // no body, to the ordering group; replies with Editions
	OpMirrorRead                   // MirrorRead, to a group with keys, even if it has retired; replies with a MirrorPage
	OpMirrorLeases                 // LeasesRead, to the ordering group; replies with a LeasePage
	OpRanks                        // RankRead, to a stripe; replies with a RankPage
)

// Restriped says that the keys are in a later edition's stripes. The request changed nothing.
const Restriped Code = 48

// StripeOf returns the stripe that holds a key. Stored keys depend on it, so the hash can never change.
func StripeOf(key []byte, stripes int) int { return stripeOfHash(KeyHash(key), stripes) }

func stripeOfHash(hash uint64, stripes int) int { return int(hash % uint64(stripes)) }

// An Edition is one division of a shard into stripes. Numbers only rise, and the one that a cluster is founded with is usually 0.
type Edition struct {
	Number  uint64
	Stripes int
}

// Append appends the edition's encoding to b.
func (e Edition) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendUint(b, e.Number), int64(e.Stripes))
}

// ReadEdition reads what Edition.Append wrote.
func ReadEdition(r *codec.Reader) Edition { return Edition{Number: r.Uint(), Stripes: int(r.Int())} }

// Editions is what an ordering group says of a change of stripes.
type Editions struct {
	Serving, Planned          Edition
	SwitchedAt                int64 // the last revision of the edition before, until every stripe of Serving has opened; then 0
	Revision, Compacted, Kept int64
	Waiting                   string         // why it does not switch to Planned
	Version                   version.Number // in force, which mirrors must take up
}

// Append appends the encoding to b.
func (e Editions) Append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendInt(e.Planned.Append(e.Serving.Append(b)), e.SwitchedAt), e.Revision)
	return codec.AppendUint(codec.AppendBytes(codec.AppendInt(codec.AppendInt(b, e.Compacted), e.Kept), e.Waiting), uint64(e.Version))
}

// ParseEditions decodes what Editions.Append wrote.
func ParseEditions(b []byte) (Editions, error) {
	r := codec.NewReader(b)
	e := Editions{Serving: ReadEdition(&r), Planned: ReadEdition(&r), SwitchedAt: r.Int(), Revision: r.Int(), Compacted: r.Int(), Kept: r.Int(), Waiting: string(r.Bytes())}
	e.Version = version.Number(r.Uint())
	return e, r.Err()
}

// A MirrorNote tells the ordering group that a mirror is level, unless it has Needs.
type MirrorNote struct {
	Edition       Edition
	Stripe        int
	Epoch         uint64
	Kept, Through int64 // it has committed the history between these
	Needs         int64 // a revision that the shard must skip to, before the mirror can go on
}

// Append appends the note's encoding to b.
func (n MirrorNote) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendInt(n.Edition.Append(b), int64(n.Stripe)), n.Epoch)
	return codec.AppendInt(codec.AppendInt(codec.AppendInt(b, n.Kept), n.Through), n.Needs)
}

// ReadMirrorNote reads what MirrorNote.Append wrote.
func ReadMirrorNote(r *codec.Reader) MirrorNote {
	return MirrorNote{Edition: ReadEdition(r), Stripe: int(r.Int()), Epoch: r.Uint(), Kept: r.Int(), Through: r.Int(), Needs: r.Int()}
}
