package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"strconv"
	"strings"

	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/version"
)

// ErrCorrupt marks stored or received bytes that are not what was written.
var ErrCorrupt = errors.New("damaged data")

func corrupt(path string, offset int64, what string) error {
	return fmt.Errorf("%w: %s at offset %d: %s", ErrCorrupt, path, offset, what)
}

// An Identity says whose files these are.
type Identity struct {
	Cluster, Shard string
	Replica        uint64
}

func (id Identity) String() string {
	return fmt.Sprintf("replica %d of shard %q in cluster %q", id.Replica, id.Shard, id.Cluster)
}

// anyReplica returns the identity that a snapshot carries, since replicas exchange them.
func (id Identity) anyReplica() Identity { return Identity{Cluster: id.Cluster, Shard: id.Shard} }

// formatVersion is the least that a segment has once this build has stored an entry in it. Require raises it further.
var formatVersion = version.Oldest.Format()

const (
	snapshotVersion = 2 // the state inside has a version of its own

	headerBytes  = disk.SectorBytes
	maxNameBytes = 400 // of cluster and shard together, so that a header holds them

	segmentMagic  = "KSPC-LOG"
	snapshotMagic = "KSPC-SNP"

	segmentSuffix  = ".log"
	snapshotSuffix = ".snap"
	tempSuffix     = ".tmp"
	asideSuffix    = ".old"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func encodeHeader(magic string, version uint64, id Identity) []byte {
	b := append(make([]byte, 4, headerBytes), magic...)
	b = codec.AppendBytes(codec.AppendUint(b, version), id.Cluster)
	b = codec.AppendUint(codec.AppendBytes(b, id.Shard), id.Replica)[:headerBytes]
	binary.LittleEndian.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	return b
}

// checkHeader returns a file's format version. The error is ErrCorrupt for a
// damaged header, and another for a sound one that is not ours to read.
func checkHeader(path string, b []byte, magic string, want Identity) (uint64, error) {
	if len(b) < headerBytes || binary.LittleEndian.Uint32(b) != crc32.Checksum(b[4:headerBytes], castagnoli) ||
		string(b[4:4+len(magic)]) != magic {
		return 0, corrupt(path, 0, "bad file header")
	}
	r := codec.NewReader(b[4+len(magic) : headerBytes])
	format := r.Uint()
	if n := version.OfFormat(format); format == 0 || format > version.Newest.Format() {
		return 0, fmt.Errorf("%s has format version %d, which %s", path, format, n.TooNew())
	}
	if got := (Identity{Cluster: string(r.Bytes()), Shard: string(r.Bytes()), Replica: r.Uint()}); got != want {
		return 0, &foreignError{path, got, want}
	}
	return format, nil
}

// A foreignError says that a file is another replica's.
type foreignError struct {
	path        string
	owner, want Identity
}

func (e *foreignError) Error() string {
	return fmt.Sprintf("%s belongs to %v, not to %v", e.path, e.owner, e.want)
}

// A directory is where one replica's files are.
type directory struct {
	fs   disk.FS
	path string
	id   Identity
}

func fileName(number uint64, suffix string) string { return fmt.Sprintf("%016x%s", number, suffix) }

// fileNumber undoes fileName, and reports whether name is of that kind.
func fileNumber(name, suffix string) (uint64, bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 16, 63)
	return number, err == nil && name == fileName(number, suffix)
}

func (d directory) file(number uint64, suffix string) string {
	return filepath.Join(d.path, fileName(number, suffix))
}

// numbers lists the files of one kind, in ascending order.
func (d directory) numbers(suffix string) ([]uint64, error) {
	names, err := d.fs.List(d.path)
	var numbers []uint64
	for _, name := range names {
		if number, ok := fileNumber(name, suffix); ok {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// removeWhere deletes the files of one kind whose number is unwanted.
func (d directory) removeWhere(suffix string, unwanted func(number uint64) bool) error {
	numbers, err := d.numbers(suffix)
	for _, number := range numbers {
		if err == nil && unwanted(number) {
			err = d.fs.Remove(d.file(number, suffix))
		}
	}
	return err
}

// publish makes a file that appears whole and durable, or not at all.
// No two calls at once may share a temp.
func (d directory) publish(temp uint64, path string, use disk.Use, fill func(disk.File) error) error {
	tempPath := d.file(temp, tempSuffix)
	f, err := d.fs.Create(tempPath, use)
	if err != nil {
		return err
	}
	if err = fill(f); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = d.fs.Rename(tempPath, path)
	}
	if err != nil {
		return errors.Join(err, d.fs.Remove(tempPath))
	}
	return d.fs.SyncDir(d.path)
}
