package migrate

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"os"
	"slices"

	bolt "go.etcd.io/bbolt"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// etcd's snapshot is a bbolt database, followed by its SHA-256. These buckets hold its data:
//
//	key    a revision, as revisionKey writes it, to an mvccpb.KeyValue
//	lease  a big-endian ID to a protobuf message with that ID and the TTL
//	meta   among others, the revision of the last compaction
//
// The file names no storage version, so an etcd takes it for 3.5's, and upgrades it if need be.

// buckets also has those that a restore expects to find, and fills or empties itself.
var buckets = []string{"key", "lease", "meta", "alarm", "cluster", "members", "members_removed", "auth", "authUsers", "authRoles"}

// keysPerCommit bounds the memory that bbolt takes, and the time for which an interrupt goes unheeded.
const keysPerCommit = 10_000

// A snapshot is an etcd with no history.
type snapshot struct {
	keys     []keyValue
	leases   map[int64]int64 // an ID to its TTL, all of which it has once etcd starts
	revision int64           // above every key's. etcd starts there, and takes all earlier ones for compacted
}

// revisionKey numbers the changes that share a revision with sub. Keys of different shards may share one too.
func revisionKey(revision, sub int64) []byte {
	key := binary.BigEndian.AppendUint64(nil, uint64(revision))
	return binary.BigEndian.AppendUint64(append(key, '_'), uint64(sub))
}

// write fills an empty file, and syncs it.
func (s *snapshot) write(ctx context.Context, file *os.File) error {
	db, err := bolt.Open(file.Name(), 0o600, &bolt.Options{NoSync: true, NoGrowSync: true})
	if err != nil {
		return err
	}
	err = db.Update(s.putAllButKeys)
	if err == nil {
		err = s.putKeys(ctx, db)
	}
	err = errors.Join(err, db.Close())
	if err != nil {
		return err
	}
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	if err == nil {
		_, err = file.Write(hash.Sum(nil))
	}
	if err == nil {
		err = file.Sync()
	}
	return cmp.Or(err, context.Cause(ctx))
}

func (s *snapshot) putAllButKeys(tx *bolt.Tx) error {
	for _, name := range buckets {
		_, err := tx.CreateBucket([]byte(name))
		if err != nil {
			return err
		}
	}
	const idField, ttlField = 1, 2
	for _, id := range slices.Sorted(maps.Keys(s.leases)) { // bbolt takes time in the square of the keys that one commit has out of order
		lease := protowire.AppendVarint(protowire.AppendTag(nil, idField, protowire.VarintType), uint64(id))
		lease = protowire.AppendVarint(protowire.AppendTag(lease, ttlField, protowire.VarintType), uint64(s.leases[id]))
		err := tx.Bucket([]byte("lease")).Put(binary.BigEndian.AppendUint64(nil, uint64(id)), lease)
		if err != nil {
			return err
		}
	}
	meta, compacted := tx.Bucket([]byte("meta")), revisionKey(s.revision, 0)
	return errors.Join(
		meta.Put([]byte("scheduledCompactRev"), compacted),
		meta.Put([]byte("finishedCompactRev"), compacted),
		meta.Put([]byte("confState"), []byte("{}")), // etcd 3.6 knows a file of 3.5 by this key. A restore names the members anew
	)
}

// putKeys adds them in the bucket's order, which fills each page and writes it once.
func (s *snapshot) putKeys(ctx context.Context, db *bolt.DB) error {
	slices.SortFunc(s.keys, func(a, b keyValue) int { return cmp.Compare(a.Mod, b.Mod) })
	var last, sub int64
	for batch := range slices.Chunk(s.keys, keysPerCommit) {
		err := db.Update(func(tx *bolt.Tx) error {
			bucket := tx.Bucket([]byte("key"))
			bucket.FillPercent = 1
			for _, kv := range batch {
				sub++
				if kv.Mod != last {
					last, sub = kv.Mod, 0
				}
				stored, err := proto.Marshal(&mvccpb.KeyValue{Key: kv.Key, Value: kv.Value, CreateRevision: kv.Create, ModRevision: kv.Mod, Version: kv.Version, Lease: kv.Lease})
				if err == nil {
					err = bucket.Put(revisionKey(kv.Mod, sub), stored)
				}
				if err != nil {
					return err
				}
			}
			return context.Cause(ctx)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
