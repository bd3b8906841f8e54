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
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/repair"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/disk"
)

const stepBytes = 256 << 10

// Take writes a backup of the cluster into dir, through files, and reports each
// step to progress. It holds every write that was acknowledged before it began.
// If some shards cannot be saved, it finishes a backup of the others, and then fails.
func Take(ctx context.Context, client *adminapi.Client, files disk.FS, dir string, progress io.Writer) error {
	draft, err := Begin(files, dir)
	if err != nil {
		return err
	}
	defer func() { _ = draft.Close() }()
	manifest := &draft.Manifest
	manifest.Taken = time.Now().UTC().Truncate(time.Second)
	if client = client.AsRunning(ctx); client.Cluster.PendingCutover() != nil {
		if client, err = client.BeforeSplit(client.Catalog().Latest(ctx)); err != nil {
			return err
		}
	}
	if client, err = manifest.checkShards(ctx, client); err != nil {
		return err
	}
	for _, shard := range homesLast(client.Cluster) {
		if slices.Contains(manifest.missing(), shard.Name) {
			continue
		}
		began := time.Now()
		var groups []Shard
		client, err = followingMoves(ctx, client, func(client *adminapi.Client) (err error) {
			groups, err = TakeGroups(ctx, client, client.Cluster.Shard(shard.Name), draft.save)
			return err
		})
		if err != nil && ctx.Err() != nil || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) { // it stays unfinished, so it can be repeated
			return fmt.Errorf("back up %s: %w", shard.Name, err)
		} else if err != nil {
			manifest.leaveOut(shard, err)
			continue
		}
		for _, group := range groups {
			manifest.Shards = append(manifest.Shards, group)
			group.report(progress, "saved", began)
		}
	}
	if client, err = manifest.checkShards(ctx, client); err != nil {
		return err
	}
	if len(manifest.Shards) == 0 {
		return manifest.checkWhole(dir)
	}
	setting, err := SettingOf(ctx, client, client.Catalog().Latest(ctx))
	if err != nil {
		return err
	}
	return cmp.Or(draft.Finish(setting), manifest.checkWhole(dir))
}

// followingMoves repeats a step that failed, by the machines' file, if replicas have moved and all else is as it was. It returns the client that it used last.
func followingMoves(ctx context.Context, client *adminapi.Client, step func(*adminapi.Client) error) (*adminapi.Client, error) {
	const maxRepeats = 5
	sameKeys := func(a, b *topology.Shard) bool { return a.Name == b.Name && a.Split == b.Split && owns(a) == owns(b) }
	err := step(client)
	for i := 0; err != nil && ctx.Err() == nil && i < maxRepeats; i++ {
		moved := client.AfterMoves(ctx)
		if moved == client || !slices.EqualFunc(moved.Cluster.Shards, client.Cluster.Shards, sameKeys) {
			break
		}
		client, err = moved, step(moved)
	}
	return client, err
}

// A Saver makes a file durable under its name, whole or not at all.
type Saver func(name string, write func(io.Writer) error) error

// TakeGroups saves a shard, and then any stripes that it has.
func TakeGroups(ctx context.Context, client *adminapi.Client, shard *topology.Shard, save Saver) ([]Shard, error) {
	saved, err := takeShard(ctx, client, shard, 0, save)
	if err != nil {
		return nil, err
	}
	if saved.Edition != shard.Edition.Number {
		return nil, errors.New("its stripes have just changed: try again in a few seconds")
	}
	stripes, err := takeStripes(ctx, client, shard, saved.Revision, save)
	return append([]Shard{saved}, stripes...), err
}

// homesLast orders the shards so that a backup which has a key also has the key's TTL lease, unless that has ended.
func homesLast(c *topology.Cluster) []*topology.Shard {
	return slices.SortedStableFunc(slices.Values(c.Served()), func(a, b *topology.Shard) int { return len(c.Homes(b)) - len(c.Homes(a)) })
}

// takeShard copies from a follower if it can, to spare the leader. Unless revision is 0, the copy can be read at it.
func takeShard(ctx context.Context, client *adminapi.Client, shard *topology.Shard, revision int64, save Saver) (Shard, error) {
	leader, mark, err := repair.AcknowledgedIndex(ctx, client, shard)
	if err != nil {
		return Shard{}, err
	}
	mark.Revision = revision
	var sources, silent []*topology.Replica
	for _, r := range shard.Replicas {
		if r != leader && client.IsSilent(r.Machine) {
			silent = append(silent, r)
		} else if r != leader {
			sources = append(sources, r)
		}
	}
	sources = append(append(sources, leader), silent...)
	saved := Shard{Name: shard.Name, Owns: owns(shard)}
	var failures []error
	for _, source := range sources {
		err := save(saved.File(), func(w io.Writer) error { return saved.download(ctx, client, source, mark, w) })
		if err == nil || ctx.Err() != nil {
			return saved, err
		}
		failures = append(failures, fmt.Errorf("%s: %w", source.ID, err))
	}
	return saved, errors.Join(failures...)
}

func (s *Shard) download(ctx context.Context, client *adminapi.Client, source *topology.Replica, since replica.Mark, w io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(maxSilence, func() { cancel(errors.New("it has stopped sending")) })
	defer silence.Stop()

	// By an old file, the address may now be another shard's. Its lineage need not tell: the first release named none.
	if _, err := client.Report(ctx, source.ID, source.AdminAddress); err != nil {
		return err
	}
	body, err := client.Do(ctx, http.MethodGet, source.AdminAddress, "/state?"+since.Query(), nil)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	stream := bufio.NewReader(body)
	for first, err := stream.Peek(1); err == nil && first[0] == ' '; first, err = stream.Peek(1) { // while the replica prepares
		_, _ = stream.Discard(1) // it is in the buffer
		silence.Reset(maxSilence)
	}
	summary, err := stream.ReadSlice('\n')
	if err == nil {
		err = json.Unmarshal(summary, &s.StateSummary)
	}
	hash := sha256.New()
	if s.Bytes = 0; err == nil {
		s.Bytes, err = copyInSteps(io.MultiWriter(w, hash), stream, silence)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it has stopped, or its shard is written too fast for a link this slow; its log says which", err)
	}
	if !errors.Is(err, io.EOF) || s.Bytes == 0 {
		return err
	}
	s.SHA256 = hex.EncodeToString(hash.Sum(nil))
	return nil
}

func owns(shard *topology.Shard) string {
	switch keys := ownedKeys(shard); {
	case shard.Whole != nil:
		return fmt.Sprintf("%s%d of %d of %s", stripeOwns, shard.Stripe, shard.Edition.Stripes, keys)
	case len(shard.Stripes) > 0:
		return fmt.Sprintf("%s%d stripes of %s", orderOwns, len(shard.Stripes), keys)
	default:
		return keys
	}
}

const splitFrom = " from "

func ownedKeys(shard *topology.Shard) string {
	prefixes := fmt.Sprintf("%q", slices.Sorted(slices.Values(shard.Prefixes)))
	if from := shard.From; from != nil && len(from.Prefixes) > 0 {
		return prefixes + splitFrom + from.Name // which, unlike the default shard, is a home of its leases only if the file says so
	}
	return prefixes
}

func (s Shard) report(progress io.Writer, done string, began time.Time) {
	_, _ = fmt.Fprintf(progress, "%s %q: %s keys at revision %d, %s, in %s\n", done, s.Name,
		humanize.Comma(s.Keys), s.Revision, humanize.IBytes(uint64(s.Bytes)), time.Since(began).Round(time.Millisecond))
}
