// Package archive is the continuous backup. It follows a cluster's changes into an archive, and makes from that a backup of any moment.
//
// An archive is a directory, or a prefix in a bucket. No file is ever changed:
//
//	archive.json                        a label
//	TIME.setting                        the cluster's layout and rules from that time on
//	SHARD/TIME_REVISION_BEFORE.changes  a segment: what has changed since the one with the time BEFORE
//	SHARD/TIME/GROUP.state              a full copy, which was begun after the segment with that time
//	SHARD/TIME.copy                     the list of that copy's files, written last
//	SHARD/TIME.kept                     empty; the shard's earlier files have been let go
//	SHARD/TIME.stalled                  why the follower could not save the shard then
//	TIME_ID.follower                    empty; in a bucket, whose turn it is to write
//
// Invariant: a moment is restored only from a full copy and an unbroken chain of segments that leads from it to that moment.
// Each segment names the one before it and is stored only when whole, so a gap cannot pass unseen. A follower that
// has missed changes, or whose shard has been recovered or given other keys, begins a new chain and takes a new copy.
package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/klauspost/compress/s2"

	"example.com/keyspace.git/internal/replica/disk"
)

// Storage holds an archive's files. Their names have slashes, and its errors name them.
type Storage interface {
	fmt.Stringer
	// Lock keeps other followers out until the result is closed, or fails with errNoLocks.
	Lock() (io.Closer, error)
	// Save makes a file durable, whole or not at all.
	Save(ctx context.Context, name string, write func(io.Writer) error) error
	// Open fails with fs.ErrNotExist for a file that is missing.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// List returns the names of all files.
	List(ctx context.Context) ([]string, error)
	// ListIn returns the names in one folder that sort after another name. A folder's name is empty, or ends in a slash.
	ListIn(ctx context.Context, folder, after string) ([]string, error)
	Remove(ctx context.Context, name string) error
	// CheckRemovals fails if files that are removed would never give up their space. It may need a Save first.
	CheckRemovals(ctx context.Context) error
}

var errNoLocks = errors.New("this storage has no locks")

// At returns the storage at s3://BUCKET/PREFIX, or in a directory, which it writes through files.
func At(place string, files disk.FS) (Storage, error) {
	if InBucket(place) {
		return openBucket(place)
	}
	return directory{place, files}, nil
}

// InBucket reports whether a place is in object storage.
func InBucket(place string) bool { return strings.HasPrefix(place, bucketScheme) }

const (
	// LabelFile is in every archive, and in no backup.
	LabelFile = "archive.json"
	format    = 1
)

type label struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"` // its ID
}

func readLabel(ctx context.Context, s Storage) (l label, err error) {
	file, err := s.Open(ctx, LabelFile)
	if errors.Is(err, fs.ErrNotExist) {
		return l, fmt.Errorf("%v is not an archive of `keyspace backup --follow`: %w", s, err)
	} else if err != nil {
		return l, err
	}
	defer func() { _ = file.Close() }()
	if err := json.NewDecoder(file).Decode(&l); err != nil {
		return l, fmt.Errorf("%s of %v: %w", LabelFile, s, err)
	}
	if l.Format != format {
		return l, fmt.Errorf("%v has archive format %d, and this build reads format %d", s, l.Format, format)
	}
	return l, nil
}

// saveChecked saves a file as an s2 stream, which has checksums.
func saveChecked(ctx context.Context, s Storage, name string, write func(io.Writer) error) error {
	return s.Save(ctx, name, func(w io.Writer) error {
		compressed := s2.NewWriter(w, s2.WriterConcurrency(1))
		return cmp.Or(write(compressed), compressed.Close())
	})
}

func readChecked(ctx context.Context, s Storage, name string, read func(io.Reader) error) error {
	file, err := s.Open(ctx, name)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if err := read(s2.NewReader(file, s2.ReaderAllocBlock(4<<10))); err != nil {
		return fmt.Errorf("%s cannot be used: %w", name, err)
	}
	return nil
}

func readJSON(ctx context.Context, s Storage, name string, value any) error {
	return readChecked(ctx, s, name, func(r io.Reader) error { return json.NewDecoder(r).Decode(value) })
}
