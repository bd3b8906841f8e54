// Package wal keeps one replica's Raft log and snapshots on disk, and says how
// far that disk can be trusted after a restart.
//
// # Concurrency
//
// A Log reads no clock, and no goroutine outlives the call that starts it.
// Any method may be called from any goroutine. Those that change the log take
// turns; the methods of raft.Storage, Standing and Sizes never wait for a write
// or a sync.
//
// # Files
//
// A directory holds segments (NUMBER.log, after their first write) and
// snapshots (INDEX.snap), both numbered in hexadecimal. A file is made under a
// .tmp name, synced and renamed. Files that were given up end in .old. Integers
// of fixed size are little-endian, other fields are package codec's, and
// checksums are CRC-32C. Every file starts with a header of one sector, laid out
// alike in all versions:
//
//	checksum u32 | magic [8] | version | cluster | shard | replica | zeros
//
// Segments from version 2 on are laid out alike, and differ in what their
// entries may mean. The newest segment takes the format of this build's oldest cluster
// version before this build stores an entry or a peer's snapshot, and no sooner. Require raises it.
//
// # Segments
//
// The log is a series of numbered writes. Each starts on a fresh 512-byte
// sector and is synced before the next begins. A large one may be padded to the end of a page. Every sector stands alone:
//
//	checksum u32 | write number u64 | sectors left in the write u32 | payload [496]
//
// The checksum also covers the sector's place in the file. A write's payload is
// the whole manifest, then a run of consecutive entries that replaces any at or
// above its first index:
//
//	manifest | first index | count | (term | type | data)... | trailer
//
// The trailer is more of the manifest, which format 1 lacks and reads as zeros.
// It also says where the log ends, if these entries fill a gap; see gap.go.
// So a write is atomic, and the last one names every file that must exist.
//
// A power cut leaves each sector of the last write either complete or blank. An
// incomplete write is therefore a torn tail if all its sectors are one or the
// other and no sector of a later write follows; anything else is damage. The
// one loss that looks like a tear is the blanking or removal of whole sectors
// at the very end. It leaves what an older copy of the directory would hold,
// and only the Witness or the replica's peers can tell.
//
// The builds of versions 1 and 2 could also leave the first part of a sector,
// where they paused in a large write. That is a tear too; see judgeTail.
//
// # Snapshots
//
// After its header a snapshot is a series of blocks:
//
//	checksum u32 | length u32 | s2 block
//
// Each checksum continues from the one before. The first block holds Raft's
// metadata, the next ones the state, and an empty one ends the file.
package wal
