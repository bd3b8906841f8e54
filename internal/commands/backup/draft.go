package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/state"
)

// A Draft is a backup that is being written.
type Draft struct {
	Manifest
	io.Closer // of the directory's lock
	files     disk.FS
	dir       string
}

// Begin claims dir. An unfinished backup in it is replaced; a finished one is an error.
func Begin(files disk.FS, dir string) (*Draft, error) {
	if err := files.MakeDir(dir); err != nil {
		return nil, err
	}
	lock, err := files.Lock(dir)
	if errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("%s is in use, as by another backup: name a new directory", dir)
	} else if err != nil {
		return nil, err
	}
	if err := checkOnlyOurs(files, dir); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &Draft{Manifest{Format: Format}, lock, files, dir}, nil
}

// checkOnlyOurs keeps a backup from replacing a cluster file, or anything else, that it did not write.
func checkOnlyOurs(files disk.FS, dir string) error {
	names, err := files.List(dir)
	if slices.Contains(names, manifestFile) {
		return fmt.Errorf("%s holds a backup already: name a new directory", dir)
	}
	isState := func(name string) bool { return filepath.Ext(name) == ".state" }
	for _, name := range names {
		if !isState(name) && filepath.Ext(name) != unfinished && !strings.HasPrefix(name, markPrefix) && (name != clusterFile || !slices.ContainsFunc(names, isState)) {
			return fmt.Errorf("%s holds other files, such as %q: name a new directory", dir, name)
		}
	}
	return err
}

func (d *Draft) save(name string, write func(io.Writer) error) error {
	return Save(d.files, filepath.Join(d.dir, name), write)
}

// Add saves a store as the state of the shard with like's name and keys.
func (d *Draft) Add(like Shard, store *state.Store) error {
	saved, hash, snapshot := Shard{Name: like.Name, Owns: like.Owns, StateSummary: replica.Summarize(store.Stats())}, sha256.New(), store.Snapshot()
	defer snapshot.Close()
	if err := snapshot.TrimDictionaries(func() error { return nil }); err != nil {
		return err
	}
	err := d.save(saved.File(), func(w io.Writer) error {
		compressed := s2.NewWriter(io.MultiWriter(w, hash))
		_, err := snapshot.WriteTo(compressed)
		return cmp.Or(err, compressed.Close())
	})
	info, missing := os.Stat(filepath.Join(d.dir, saved.File()))
	if err = cmp.Or(err, missing); err == nil {
		saved.Bytes, saved.SHA256 = info.Size(), hex.EncodeToString(hash.Sum(nil))
		d.Shards = append(d.Shards, saved)
	}
	return err
}

// AddEmpty is Add for a shard that is to start with no keys.
func (d *Draft) AddEmpty(shard *topology.Shard) error {
	empty := state.New()
	defer empty.Close()
	return d.Add(Shard{Name: shard.Name, Owns: ownedKeys(shard)}, empty)
}

// A Setting is what a backup says of its cluster, apart from the data.
type Setting struct {
	Layout   string            `json:"layout"` // the cluster file
	Removals adminapi.Removals `json:"removals,omitempty"`
}

// SettingOf asks a running cluster for its Setting. latest has the catalog's latest copy, if any machine answers.
func SettingOf(ctx context.Context, client *adminapi.Client, latest adminapi.Supervisor) (Setting, error) {
	// A recovery's leap must not make the operator's file older than the backup.
	cluster := client.Cluster.WithGeneration(latest.State.Leap.Base(client.Cluster.Generation))
	for _, shard := range cluster.Restriping() { // a restore has only the stripes that were saved
		var err error
		if cluster, err = cluster.WithOneEdition(shard.Name, false); err != nil {
			return Setting{}, err
		}
	}
	layout, err := cluster.WithAdmission(runningRules(ctx, client, latest)).Encode()
	return Setting{string(layout), latest.Removals()}, err
}

// Finish writes the manifest.
func (d *Draft) Finish(setting Setting) error {
	d.Removals = setting.Removals
	if err := d.save(clusterFile, Writing([]byte(setting.Layout))); err != nil {
		return err
	}
	return d.save(manifestFile, WritingJSON(d.Manifest))
}

const unfinished = ".partial"

// Save makes a file durable under its name, whole or not at all.
func Save(files disk.FS, name string, write func(io.Writer) error) error {
	file, err := files.Create(name+unfinished, disk.Background)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), stepBytes)
	if err := errors.Join(write(buffered), buffered.Flush(), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, files.Remove(name+unfinished))
	}
	return errors.Join(files.Rename(name+unfinished, name), files.SyncDir(filepath.Dir(name)))
}

// Writing returns what has Save write some bytes.
func Writing(content []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	}
}

// WritingJSON returns what has Save write a value.
func WritingJSON(value any) func(io.Writer) error {
	return func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
}
