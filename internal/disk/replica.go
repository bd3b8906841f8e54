package disk

// Options describe the replica that ForReplica serves.
type Options struct {
	Dir      string // the replica's data directory
	RunDir   string // shared by the processes of this machine
	Critical bool   // the shard's class; neither means normal
	Bulk     bool
}

// ForReplica returns the operating system's files for one replica.
func ForReplica(Options) (FS, error) { return OS(), nil }
