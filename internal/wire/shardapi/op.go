// Package shardapi is the language of one shard: the operations that it
// serves, their bodies and replies, and the frames that carry them between a
// router and a replica.
//
// Where an operation is one of etcd's, its body is the client's protobuf
// request, untouched, and its reply's body is the protobuf response without the
// top-level header, which the router prepends.
//
// The numbers of writes and codes are stored in logs and snapshots. Add to the
// end of each list and never renumber.
package shardapi

// NoOneRevision heads a range over shards, whose revisions are unrelated. No shard reaches it, so a read at it fails, and so does a watch from it.
const NoOneRevision = 7 << 60

// An Op names an operation.
type Op uint8

// Writes go through the log.
const (
	OpOpenSession    Op = iota + 1 // no body; opens Command.Session
	OpPut                          // etcd's, perhaps with Loans: see etcdwire.WithLoans
	OpDeleteRange                  // etcd's
	OpTxn                          // etcd's, perhaps with Loans
	OpCompact                      // etcd's
	OpLeaseGrant                   // etcd's; the router has filled in the ID, a FactsField, and perhaps a number for the client's identity as field 5
	OpLeaseRevoke                  // etcd's, with a FactsField and perhaps a GrantField
	OpLeaseKeepAlive               // etcd's, with a FactsField. If field 3 is set, field 2 must be the lease's Granter
	OpCompactByAge                 // Age: compacts to the newest revision at least that old
	OpLeaseShare                   // only in earlier releases' logs
	OpLeaseAdopt                   // only in earlier releases' logs
	OpLeaseEndCopy                 // only in earlier releases' logs
	OpLeaseForget                  // LeaseParts, to their home, once they have ended
	OpNewEpoch                     // a varint: jumps the revision, compacts all history and forgets all sessions; a true Bool after it renews all leases, and redates the keys written after the revision that follows
	OpFence                        // Fence
	OpBeginLoad                    // a name; closes an empty shard to clients
	OpLoad                         // Load; Fenced unless a load is under way
	OpEndLoad                      // a varint and the loaded keys' UnsureCreates: opens the shard at that revision or a later one, with no history
	OpOwn                          // Ownership: the first, or a part of the present one
	OpDiscard                      // a KeyRange that the shard does not own: deletes its keys, past any fence
	OpAddDictionary                // a packing.Dictionary; only a leader adds one
	OpAdvise                       // AdvisoryChange
	OpStep                         // Step
	OpLeap                         // Leap; only in a Step
	OpPassRevision                 // a varint: if the shard is below that revision, it goes to the next epoch's first, with no history
	OpLeaseSeal                    // only in earlier releases' logs
	OpLeaseUnseal                  // only in earlier releases' logs
	OpRevisionOfAge                // Age: changes no replicated state, and replies with the revision that OpCompactByAge would compact to, as a varint
	OpLeaseRecord                  // only in earlier releases' logs
	OpAudited                      // only in earlier releases' logs
	OpFreeze                       // only in a Step; as OpFence, and while all keys are fenced the time of leases stands still
	OpLeaseReshare                 // only in earlier releases' logs
	OpPartMake                     // PartChange of Home, Grant, Since, TTL, Left and Replaces, to a holder: makes a closed part; replies with its Number, as a varint
	OpPartList                     // PartChange of LeasePart, Grant and Replaces, to the home; replies with the time that the lease has left and its LastSerial, as varints
	OpPartRenew                    // PartChange of Number and Left, to the holder: opens the part; replies with a varint, 1 if it is unrenewable. LeaseNotFound means PartEnded, and LeaseChanged that it is lost or untimed
	OpPartEnd                      // PartChange of Number, AtOnce and Except, to the holder: deletes the part and its keys. LeaseChanged means that it lacks the intent which Replaces names
	OpPartsListed                  // PartChange of Grant, Epoch and Unrenewable, to the home: every shard has been searched for parts in that epoch
	OpLiftSeals                    // no body; a leader's own, if seals have lapsed
	OpSeal                         // PartChange of Grant, to the home, or of LeasePart and Left, to a holder. Replies with a varint which, unless it is 0, lifts the seal as Replaces
)

// Reads are answered from one replica's memory.
const (
	OpRevision        Op = iota + 64 // no body either way; only Reply.Revision
	OpRange                          // etcd's request; replies with a Page
	OpRangeMore                      // the same for a later page, whose Count is not computed
	OpReadTxn                        // etcd's Txn, with no write in any branch
	OpLeaseTimeToLive                // etcd's, perhaps with a FactsField, a KeysAtField or a ServingField
	OpLeaseLeases                    // etcd's
	OpHashKV                         // etcd's
	OpRevisionAge                    // a varint revision; replies with an Age, or Compacted if the leader cannot tell
	OpChanges                        // ChangesRequest; replies with Changes
	OpMoveState                      // no body; replies with the MoveState
	OpMoveRange                      // as OpRange, but no fence or load stops it, and may read in a compaction's grace
	OpRangeAhead                     // as OpRangeMore, but like OpRange it fills in Page.Ahead
	OpVouch                          // no body either way; OK if the replica vouches for ReadRequest.Reign, or else Resend
	OpDictionaries                   // no body; replies with the ID of each that the replica holds, and its bytes unless the asker holds it
	OpOwnLeases                      // no body, or a true Bool to count open and closed parts too; replies with an OwnLease for each lease
	OpMoveTimeToLive                 // as OpLeaseTimeToLive, but of each stripe's own present, and also once the shard has moved out
	OpLeaseFacts                     // LeasePart, of which a home needs only the ID, and perhaps the name of a home; replies with LeaseFacts
	OpUntimedParts                   // a varint lease ID; replies with the LeaseParts of some UntimedParts from that ID up, or none at the end
	OpLeasesInParts                  // no body, or a true Bool for all leases, which earlier releases ignore; replies with the LeaseFacts of each open part and each lease that lists a part, each after its length
	OpGets                           // keys, each after its length; replies with an answer for each: see etcdwire.AppendGetResponse
	OpKeepHistory                    // no body either way; says that a watcher is late. Version 10 answers Malformed
)

// AnswersWithPage reports whether the operation's reply is a Page.
func (op Op) AnswersWithPage() bool {
	return op == OpRange || op == OpRangeMore || op == OpRangeAhead || op == OpMoveRange
}

// IsWrite reports whether the operation goes through the log.
func (op Op) IsWrite() bool { return op < OpRevision }

// A Code is the outcome of an operation.
type Code uint8

// Outcomes that the state decides. All but OK and Unknown changed nothing.
const (
	OK Code = iota
	Malformed
	Compacted // Reply.Body is the compaction revision, as a varint
	FutureRevision
	KeyNotFound
	LeaseNotFound
	LeaseExists
	LeaseTTLTooLarge
	ResponseTooLarge
	NoSession // the session is not open, so this attempt did not run
	Unknown   // the write may or may not have been applied
	Fenced    // the keys are moving in or out
	NotEmpty  // the shard holds keys or leases, or another load
	TooMuchWork
	NoDictionary   // the value was packed with a dictionary that is not open
	AlarmedNoSpace // a client has raised that alarm
	AlarmedCorrupt
	Superseded    // a later run has taken the move over, or the run's fence has lapsed
	LeaseChanged  // the condition of a keep-alive, a PartChange or a Loan does not hold
	LeaseSealed   // a put or a new part names a lease that a Revoke has sealed
	PartsUnlisted // a revoke must wait for an OpPartsListed
	KeyGuarded    // a guarded put would move its key to another lease
	OverBudget    // the command was Unaffordable, and no attempt of it has run or will. Its router reports NoSpace
)

// Outcomes that are decided before the log. The attempt that got one was not appended.
const (
	Refused          Code = iota + 64 // overload; see Reply.RetryAfter
	NoSpace                           // the shard is at its byte budget; see Reply.RetryAfter
	WrongKey                          // a key belongs to another shard
	NoLeader                          // no replica could serve the request in time
	Resend                            // between replica and shard client only: try again, perhaps elsewhere
	Denied                            // in a router only: a rule denies one of the keys
	Partial                           // between replica and shard client only: OK, and the read has more replies
	Underpriced                       // between replica and router only: ask again as a costly request of Reply.Work
	LeaseUnrenewable                  // in a router only: the lease is from before a loss of writes
)

// DidNotRun reports whether the attempt that got this code never reached the state's rules.
func (c Code) DidNotRun() bool { return c >= Refused || c == NoSession }
