package mvcc

// Settle has Reclaim give back the spare memory that has not been needed since the last call.
func (db *DB) Settle() {
	db.versions.Settle()
	db.index.leaves.Settle()
	db.log.memory.Settle()
}
