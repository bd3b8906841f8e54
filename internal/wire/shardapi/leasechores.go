package shardapi

// Since cluster version 10. Before that, both get Malformed.
const (
	// OpIntend is a PartChange of Grant, to the home, or of LeasePart, to a holder. It records a Revoke's intent, whose name is
	// Replaces, for the time Left, and gets LeaseSealed while there is another. With no time it withdraws that intent.
	// Home and Since are the Shard and Number of the part that decides it, unless the home does.
	OpIntend Op = 56
	// OpLeaseChores is the byte of a LeaseChore and a varint lease ID. It replies with the LeaseFacts of some leases
	// from that ID up that need the chore, each after its length, or with none at the end.
	OpLeaseChores Op = 140
)

// IntentField of a revoke, unless it is 0, is the name of the intent that the lease must have, or NoParts. The revoke otherwise gets LeaseChanged.
const IntentField, NoParts = 13, 1

// A LeaseChore is work on leases that needs another shard, and that no client may ever ask for. A shard's leader does it.
type LeaseChore uint8

// The chores.
const (
	TimeParts     LeaseChore = iota // find the homes of untimed parts
	SettleIntents                   // learn whether the Revokes of parts have committed
	ForgetParts                     // learn whether the parts of expired leases have ended
	ListParts                       // search for the parts whose records a restore or a recovery may have lost
)

// LeaseChores are those that a shard has.
type LeaseChores struct {
	Due   [ListParts]bool
	Epoch uint64 // ListParts is due once in each but 0
}
