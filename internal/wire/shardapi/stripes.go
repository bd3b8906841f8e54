package shardapi

import (
	"cmp"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
)

// Writes that only a striped shard's ordering group takes.
const (
	OpReport       Op = iota + 40 // Report; replies with Directives
	OpDeleteAcross                // etcd's DeleteRange; only Reply.Revision, which is the deletion's
	OpExclude                     // Exclusion; only in earlier releases' logs
	OpRaiseFloor                  // Permit; a leader's own
)

// Reads that only an ordering group answers.
const (
	OpDirectives  Op = iota + 100 // Report, of which only Edition, Stripe and Done count; replies with Directives
	OpFrontier                    // replies with the Frontier, even if MinRevision is not reached in time. A body is a duration, as an Int, for which each Frontier from MinRevision on is first sent as Partial
	OpStripeEpoch                 // Report, of which only Edition and Stripe count; replies with the epoch in which that stripe serves, as a varint, or StripeAway
)

// Reads that only a stripe is asked.
const (
	OpMeasure Op = iota + 104 // etcd's Range; replies with about the size of its key-values, as an Int
	OpLookUp                  // Lookup; replies with the key-values of its first keys, up to about a page
	OpKeepUp                  // as OpRevision, but the replica must first hear from the ordering group; only routers of cluster version 10 ask
)

// Outcomes in a striped shard. They changed no key.
const (
	StripeAway    Code = iota + 40 // a stripe that the request needs has stopped reporting
	AcrossStripes                  // the request needs the keys of several stripes
	ClaimWanted                    // the report is of a new epoch, and must have a Claim
	StripeReports                  // only of an OpExclude
)

// A Mark is a place in a stripe's log.
type Mark struct {
	Index, Term uint64
	Slots       int64 // clients' commands in the entries through Index; each may take one revision
}

// Append appends the mark's encoding to b.
func (m Mark) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendUint(codec.AppendUint(b, m.Index), m.Term), m.Slots)
}

// Within reports whether a log that reaches end has the entry at m too, as far as two marks can tell.
func (m Mark) Within(end Mark) bool { return m.Index <= end.Index && m.Term <= end.Term }

// ReadMark reads what Mark.Append wrote.
func ReadMark(r *codec.Reader) Mark { return Mark{Index: r.Uint(), Term: r.Uint(), Slots: r.Int()} }

func appendList[T interface{ Append([]byte) []byte }](b []byte, list []T) []byte {
	b = codec.AppendUint(b, uint64(len(list)))
	for _, item := range list {
		b = item.Append(b)
	}
	return b
}

func readList[T any](r *codec.Reader, read func(*codec.Reader) T) (list []T) {
	for range r.Count() {
		list = append(list, read(r))
	}
	return list
}

// An Exclusion is how an earlier release's router asked the ordering group to settle a stripe that it could not hear.
type Exclusion struct {
	Stripe int
	Ticket int64 // from the first answer that was StripeReports, or 0
	Begun  bool  // the last answer was StripeAway, so the exclusion is committed
	// Unwitnessed is set in the requests of earlier builds, whose exclusions no other stripe heard of.
	Unwitnessed bool
}

// Append appends the request's encoding to b.
func (e Exclusion) Append(b []byte) []byte {
	if b = codec.AppendBool(codec.AppendInt(codec.AppendInt(b, int64(e.Stripe)), e.Ticket), e.Begun); e.Unwitnessed {
		return b
	}
	return append(b, 0)
}

// ParseExclusion decodes what Exclusion.Append wrote.
func ParseExclusion(b []byte) (Exclusion, error) {
	r := codec.NewReader(b)
	e := Exclusion{Stripe: int(r.Int()), Ticket: r.Int(), Begun: r.Bool()}
	e.Unwitnessed = r.Len() == 0
	return e, r.Err()
}

// An Absence says that a stripe was excluded, in an epoch of its own, when its entries had revisions through Ordered.
type Absence struct {
	Stripe  int
	Epoch   uint64
	Ordered Mark
}

// Append appends the absence's encoding to b.
func (a Absence) Append(b []byte) []byte {
	return a.Ordered.Append(codec.AppendUint(codec.AppendInt(b, int64(a.Stripe)), a.Epoch))
}

// ReadAbsence reads what Absence.Append wrote.
func ReadAbsence(r *codec.Reader) Absence {
	return Absence{Stripe: int(r.Int()), Epoch: r.Uint(), Ordered: ReadMark(r)}
}

// An EpochEnd has a stripe's last entry in an epoch.
type EpochEnd struct {
	Epoch uint64
	Last  Mark
}

// Append appends the end's encoding to b.
func (e EpochEnd) Append(b []byte) []byte { return e.Last.Append(codec.AppendUint(b, e.Epoch)) }

// ReadEpochEnd reads what EpochEnd.Append wrote.
func ReadEpochEnd(r *codec.Reader) EpochEnd { return EpochEnd{Epoch: r.Uint(), Last: ReadMark(r)} }

// An Era is a run of one stripe's directives. A log that forks and a recovery give a directive's number out again, but
// never in the same era: one begins with each term of the ordering group, and with each epoch of the stripe.
type Era struct {
	Epoch, Term uint64 // the ordering group's
	StripeEpoch uint64
	After       uint64 // the number of the last directive before it
	Revision    int64  // the shard's, when it began
}

// Compare says which of two eras began later, and is 0 if they are the same.
func (g Era) Compare(h Era) int {
	return cmp.Or(cmp.Compare(g.Epoch, h.Epoch), cmp.Compare(g.Term, h.Term), cmp.Compare(g.StripeEpoch, h.StripeEpoch))
}

// Append appends the era's encoding to b.
func (g Era) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, g.Epoch), g.Term), g.StripeEpoch)
	return codec.AppendInt(codec.AppendUint(b, g.After), g.Revision)
}

// ReadEra reads what Era.Append wrote.
func ReadEra(r *codec.Reader) Era {
	return Era{Epoch: r.Uint(), Term: r.Uint(), StripeEpoch: r.Uint(), After: r.Uint(), Revision: r.Int()}
}

// A Lineage says which directives a stripe has followed.
type Lineage struct {
	Eras []Era // the latest, oldest first
	// Once it has an era, it has followed the range deletes, and the ends and resets of leases, whose Origin is no later than these.
	Deleted, Ended int64
}

// Append appends the lineage's encoding to b.
func (l Lineage) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendInt(appendList(b, l.Eras), l.Deleted), l.Ended)
}

// ReadLineage reads what Lineage.Append wrote.
func ReadLineage(r *codec.Reader) Lineage {
	return Lineage{Eras: readList(r, ReadEra), Deleted: r.Int(), Ended: r.Int()}
}

// A Report says how far a stripe has come. It tells only of what is committed, so one that is late or repeated does no harm.
type Report struct {
	Edition   Edition // zero for edition 0
	Stripe    int
	Epoch     uint64
	Held, Ran Mark
	// Done directives have been carried out by the replica that reports, and Logged ones are in the stripe's own log.
	Done, Logged uint64
	Everywhere   uint64 // so many are in the log of every replica, or more
	Compact      int64  // a revision that the stripe needs the shard compacted to, or 0
	Claim        *Claim
	Entries      []PermittedEntry // those after Ran that have a permit
	Wanted       []int64          // the leases that those after Ran name, and that the stripe may lack
	Horizon      LeaseHorizon     // the latest, of the stripe and of those entries
	Dozes        bool             // its next report may take DozeFor longer than usual
	// NoResourcePrefix says that no key is an etcdwire.IsResourcePrefix, even once the entries through Held have run.
	NoResourcePrefix bool
	// CompactForDisk says that the stripe's memory has room for the history before Compact.
	CompactForDisk bool
	// Unpermitted is set in the reports of earlier builds, which had exclusions and no permits. Only they use the next three.
	Unpermitted bool
	Settled     time.Duration
	Answered    int64
	BeforeSkip  Mark
	// Unclaimed is set in the reports of earlier builds, whose stripes rejoined without a Claim.
	Unclaimed bool
	// Undated is set in the reports of earlier builds, whose stripes did not know when a lease was granted.
	Undated bool
}

// A Claim is what a stripe that has begun an epoch knows of the one before.
type Claim struct {
	Revision int64
	Informed int64  // it has heard of every grant and end of a lease through this revision, which may be 0
	Waiting  []Mark // of the entries that earlier leaders have left unrun
	Leases   []LeaseTTL
	Deletes  []Directive // its latest range deletes
	Absences []Absence   // the latest of other stripes, oldest first
	Epochs   []EpochEnd  // of those in which it has left entries unrun
	Lineage  Lineage
	Floors   []Floor // the latest that it was told of
	// ForgottenDelete is the revision of the last range delete before Deletes, or 0.
	ForgottenDelete int64
	// KeepsLeaseTime is unset in the claims of earlier builds, whose renewal of leases could shorten one, and counted a freeze twice.
	KeepsLeaseTime bool
	// KeepsRevisions is unset in the claims of earlier builds, whose held entries all got new revisions.
	KeepsRevisions bool
}

// Append appends the report's encoding to b.
func (p Report) Append(b []byte) []byte {
	b = p.Ran.Append(p.Held.Append(codec.AppendUint(codec.AppendInt(b, int64(p.Stripe)), p.Epoch)))
	b = codec.AppendInt(codec.AppendUint(codec.AppendUint(b, p.Done), p.Logged), p.Compact)
	if p.Unclaimed {
		return b
	}
	if b = codec.AppendBool(b, p.Claim != nil); p.Claim == nil {
		b = p.BeforeSkip.Append(codec.AppendInt(codec.AppendUint(codec.AppendInt(b, int64(p.Settled)), p.Everywhere), p.Answered))
	} else {
		b = appendList(codec.AppendInt(codec.AppendInt(b, p.Claim.Revision), p.Claim.Informed), p.Claim.Waiting)
		b = AppendDirectives(appendList(b, p.Claim.Leases), p.Claim.Deletes)
	}
	switch {
	case p.Undated:
		return b
	case p.Claim == nil && p.Unpermitted:
		return append(b, 0)
	case p.Claim == nil:
		return p.appendEnd(appendList(append(b, 1), p.Entries))
	}
	b = p.Claim.Lineage.Append(appendList(appendList(b, p.Claim.Absences), p.Claim.Epochs))
	if b = codec.AppendInt(b, p.Claim.ForgottenDelete); p.Claim.KeepsLeaseTime || p.Claim.KeepsRevisions || !p.Unpermitted {
		b = codec.AppendBool(codec.AppendBool(b, p.Claim.KeepsLeaseTime), p.Claim.KeepsRevisions)
	}
	if p.Unpermitted {
		return b
	}
	return p.appendEnd(appendList(appendList(append(b, 1), p.Entries), p.Claim.Floors))
}

func (p Report) appendEnd(b []byte) []byte {
	switch {
	case p.CompactForDisk:
		return codec.AppendBool(codec.AppendBool(p.appendLeases(b), p.NoResourcePrefix), true)
	case p.NoResourcePrefix:
		return codec.AppendBool(p.appendLeases(b), true)
	case p.Dozes || p.Horizon.Before != 0:
		return p.appendLeases(b)
	case p.Edition.Number != 0:
		return p.Edition.Append(b)
	}
	return b
}

func (p Report) appendLeases(b []byte) []byte {
	return AppendLeaseIDs(p.Horizon.Append(codec.AppendBool(p.Edition.Append(b), p.Dozes)), p.Wanted)
}

// ParseReport decodes what Report.Append wrote.
func ParseReport(b []byte) (Report, error) {
	r := codec.NewReader(b)
	p := Report{Stripe: int(r.Int()), Epoch: r.Uint(), Held: ReadMark(&r), Ran: ReadMark(&r), Done: r.Uint(), Logged: r.Uint(), Compact: r.Int()}
	if p.Unclaimed = r.Len() == 0; !p.Unclaimed && r.Bool() {
		p.Claim = &Claim{Revision: r.Int(), Informed: r.Int(), Waiting: readList(&r, ReadMark), Leases: readList(&r, readLeaseTTL)}
		var ok bool
		if p.Claim.Deletes, ok = ReadDirectives(&r); !ok {
			return p, codec.ErrMalformed
		}
	} else if r.Len() > 0 {
		p.Settled, p.Everywhere, p.Answered, p.BeforeSkip = time.Duration(r.Int()), r.Uint(), r.Int(), ReadMark(&r)
	}
	if p.Undated = r.Len() == 0; !p.Undated && p.Claim != nil {
		p.Claim.Absences, p.Claim.Epochs, p.Claim.Lineage = readList(&r, ReadAbsence), readList(&r, ReadEpochEnd), ReadLineage(&r)
		if r.Len() > 0 {
			p.Claim.ForgottenDelete = r.Int()
		}
		p.Claim.KeepsLeaseTime = r.Len() > 0 && r.Bool()
		p.Claim.KeepsRevisions = r.Len() > 0 && r.Bool()
	}
	if p.Unpermitted = r.Len() == 0 || !r.Bool(); p.Unpermitted {
		return p, r.Err()
	}
	if p.Entries = readList(&r, ReadPermittedEntry); p.Claim != nil {
		p.Claim.Floors = readList(&r, ReadFloor)
	}
	if r.Len() > 0 {
		p.Edition = ReadEdition(&r)
	}
	if r.Len() > 0 {
		p.Dozes, p.Horizon, p.Wanted = r.Bool(), ReadLeaseHorizon(&r), ReadLeaseIDs(&r)
	}
	p.NoResourcePrefix = r.Len() > 0 && r.Bool()
	p.CompactForDisk = r.Len() > 0 && r.Bool()
	return p, r.Err()
}

// A DirectiveKind says what a Directive asks for. The numbers are stored.
type DirectiveKind uint8

// The kinds of directive.
const (
	RunEntries       DirectiveKind = iota + 1 // run the entries up to Through, in the revisions after Revision
	AddLeases                                 // Leases exist from now on
	EndLease                                  // delete Leases[0] and its keys at Revision
	DeleteKeys                                // delete Keys at Revision
	ResetLeases                               // only Leases exist; delete the keys of any other, and of earlier grants, at Revision
	SkipEntries                               // drop the entries up to Through unrun
	SealLease                                 // Leases[0] has the seal whose number is in its TTL, or none if that is 0
	Witness                                   // remember Absence; only in earlier releases' logs
	BeginEra                                  // remember Era
	KeepFloor                                 // remember Floor
	Retire                                    // the next edition has the revisions after Revision
	AdoptLeases                               // the leases that it copied as a mirror exist from now on, but for the IDs in Leases, which ascend
	DropCopiedLeases                          // none of those are to be adopted
	lastDirective    = DropCopiedLeases
)

// A Directive is one step that the ordering group has decided for one stripe. A stripe's state follows from its log and its directives alone.
type Directive struct {
	Number    uint64 // each stripe's count from 1
	Kind      DirectiveKind
	Revision  int64
	Compacted int64 // the shard's compaction revision, with RunEntries
	Through   Mark  // with a change, the last entry that runs before it
	Keys      KeyRange
	Leases    []LeaseTTL
	Places    []Mark // with a range delete as it is first issued, every stripe's Through
	Absence   *Absence
	Era       *Era
	Floor     *Floor
	Repeats   *Origin // with a change that a recovery has issued again
}

// An Origin has the Revision and Through with which a change was first issued.
type Origin struct {
	Revision int64
	Through  Mark
}

// Origin is the same for a change and for all that repeat it.
func (d *Directive) Origin() Origin {
	if d.Repeats != nil {
		return *d.Repeats
	}
	return Origin{Revision: d.Revision, Through: d.Through}
}

// One of these is added to the kind of an encoded directive that has Places, or that Repeats another.
const withPlaces, withOrigin DirectiveKind = 0x80, 0x40

// A LeaseTTL names a TTL lease, and gives its TTL in seconds.
type LeaseTTL struct {
	ID, TTL int64
	Granted int64 // unless 0, the shard's revision at the grant; a key that is no newer had an earlier lease with this ID
}

// Append appends the lease's encoding to b. A negative TTL says that Granted follows.
func (l LeaseTTL) Append(b []byte) []byte {
	if b = codec.AppendInt(b, l.ID); l.Granted == 0 {
		return codec.AppendInt(b, l.TTL)
	}
	return codec.AppendInt(codec.AppendInt(b, ^l.TTL), l.Granted)
}

func readLeaseTTL(r *codec.Reader) LeaseTTL {
	l := LeaseTTL{ID: r.Int(), TTL: r.Int()}
	if l.TTL < 0 {
		l.TTL, l.Granted = ^l.TTL, r.Int()
	}
	return l
}

// Append appends the directive's encoding to b.
func (d *Directive) Append(b []byte) []byte {
	switch b = codec.AppendUint(b, d.Number); {
	case d.Places != nil:
		b = appendList(append(b, byte(d.Kind|withPlaces)), d.Places)
	case d.Repeats != nil:
		b = d.Repeats.Through.Append(codec.AppendInt(append(b, byte(d.Kind|withOrigin)), d.Repeats.Revision))
	default:
		b = append(b, byte(d.Kind))
	}
	b = codec.AppendInt(b, d.Revision)
	b = d.Through.Append(codec.AppendInt(b, d.Compacted))
	switch b = appendList(codec.AppendBytes(codec.AppendBytes(b, d.Keys.Start), d.Keys.End), d.Leases); d.Kind {
	case Witness:
		return d.Absence.Append(b)
	case BeginEra:
		return d.Era.Append(b)
	case KeepFloor:
		return d.Floor.Append(b)
	default:
		return b
	}
}

// ReadDirective reads what Directive.Append wrote, and reports whether it is well formed. The result shares no memory with r.
func ReadDirective(r *codec.Reader) (Directive, bool) {
	d := Directive{Number: r.Uint(), Kind: DirectiveKind(r.Byte())}
	if d.Kind&withPlaces != 0 {
		d.Kind, d.Places = d.Kind&^withPlaces, readList(r, ReadMark)
	} else if d.Kind&withOrigin != 0 {
		d.Kind, d.Repeats = d.Kind&^withOrigin, &Origin{Revision: r.Int(), Through: ReadMark(r)}
	}
	d.Revision, d.Compacted, d.Through = r.Int(), r.Int(), ReadMark(r)
	d.Keys = KeyRange{Start: append([]byte(nil), r.Bytes()...), End: append([]byte(nil), r.Bytes()...)}
	switch d.Leases = readList(r, readLeaseTTL); d.Kind {
	case Witness:
		d.Absence = new(ReadAbsence(r))
	case BeginEra:
		d.Era = new(ReadEra(r))
	case KeepFloor:
		d.Floor = new(ReadFloor(r))
	default:
	}
	return d, r.Err() == nil && d.Kind >= RunEntries && d.Kind <= lastDirective && (d.Kind != EndLease && d.Kind != SealLease || len(d.Leases) == 1)
}

// AppendDirectives appends a list that ends with the directive that brings it to about a page.
func AppendDirectives(b []byte, list []Directive) []byte {
	for start := len(b); len(list) > 0 && len(b)-start < PageBytes; list = list[1:] {
		b = list[0].Append(append(b, 1))
	}
	return append(b, 0)
}

// ReadDirectives reads what AppendDirectives wrote.
func ReadDirectives(r *codec.Reader) (list []Directive, ok bool) {
	for r.Byte() != 0 {
		d, ok := ReadDirective(r)
		if !ok {
			return nil, false
		}
		list = append(list, d)
	}
	return list, r.Err() == nil
}

// Directives are the ordering group's answer to one stripe.
type Directives struct {
	List  []Directive // the next after Report.Done, unless the stripe's own log has those
	Epoch uint64      // the stripe's, as the ordering group knows it
	// A stripe that has done all through Issued has missed nothing through Revision.
	Issued              uint64
	Revision, Compacted int64
	Owed                bool // leases or the floor have changed, and the stripe is to hear of that when it next reports
	// Unsaved is how many revisions before Compacted were compacted only for want of disk, and may still be read.
	Unsaved int64
}

// Append appends the answer's encoding to b. It may leave out the end of List.
func (d Directives) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(AppendDirectives(b, d.List), d.Epoch), d.Issued)
	b = codec.AppendBool(codec.AppendInt(codec.AppendInt(b, d.Revision), d.Compacted), d.Owed)
	if d.Unsaved == 0 {
		return b
	}
	return codec.AppendInt(b, d.Unsaved)
}

// ParseDirectives decodes what Directives.Append wrote.
func ParseDirectives(b []byte) (Directives, error) {
	r := codec.NewReader(b)
	list, ok := ReadDirectives(&r)
	if !ok {
		return Directives{}, codec.ErrMalformed
	}
	d := Directives{List: list, Epoch: r.Uint(), Issued: r.Uint(), Revision: r.Int(), Compacted: r.Int(), Owed: r.Bool()}
	if r.Len() > 0 {
		d.Unsaved = r.Int()
	}
	return d, r.Err()
}

// A Lookup names keys that exist at a revision.
type Lookup struct {
	Revision int64
	Keys     [][]byte
}

// Append appends the request's encoding to b.
func (l Lookup) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendInt(b, l.Revision), uint64(len(l.Keys)))
	for _, key := range l.Keys {
		b = codec.AppendBytes(b, key)
	}
	return b
}

// ParseLookup decodes what Lookup.Append wrote.
func ParseLookup(b []byte) (Lookup, error) {
	r := codec.NewReader(b)
	l := Lookup{Revision: r.Int()}
	for range r.Count() {
		l.Keys = append(l.Keys, r.Bytes())
	}
	return l, r.Err()
}

// A Frontier says which stripes a reader of the shard's changes must hear from.
type Frontier struct {
	Edition             uint64
	Revision, Compacted int64
	Kept                int64   // changes before this revision can no longer be read
	Last                []int64 // for each stripe, a revision after which it has no change through Revision
	// Terms has, for each stripe, the term of its last entry that was ordered. A replica in that term which has reached Last
	// has the stripe's keys as they are at Revision. It is 0 if the stripe must first hear from the ordering group.
	Terms []uint64
	// NoResourcePrefix has the stripes that are known to have no such key at Revision, and would say so to a linearizable get.
	NoResourcePrefix StripeSet
}

// Append appends the frontier's encoding to b.
func (f Frontier) Append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendInt(codec.AppendInt(codec.AppendUint(b, f.Edition), f.Revision), f.Compacted), f.Kept)
	b = codec.AppendUint(b, uint64(len(f.Last)))
	for i, last := range f.Last {
		b = codec.AppendUint(codec.AppendInt(b, f.Revision-last), f.Terms[i])
	}
	if f.NoResourcePrefix != "" {
		b = codec.AppendBytes(b, []byte(f.NoResourcePrefix))
	}
	return b
}

// ParseFrontier decodes what Frontier.Append wrote.
func ParseFrontier(b []byte) (Frontier, error) {
	r := codec.NewReader(b)
	f := Frontier{Edition: r.Uint(), Revision: r.Int(), Compacted: r.Int(), Kept: r.Int()}
	f.Last = make([]int64, r.Count())
	f.Terms = make([]uint64, len(f.Last))
	for i := range f.Last {
		f.Last[i], f.Terms[i] = f.Revision-r.Int(), r.Uint()
	}
	if r.Len() > 0 {
		f.NoResourcePrefix = StripeSet(r.Bytes())
	}
	return f, r.Err()
}
