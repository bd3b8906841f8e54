package backup

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/repair"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/state"
)

// A TTL lease can end after a shard with its keys was saved, and before its lender is. The keys may have left it first,
// so they must not go with it. The manifest lists such leases, and a restore gives them back to their lenders.

// loans has each shard's lenders, by its name.
type loans map[string][]state.Lender

// note is called just before a shard is saved, for the TTLs.
func (l loans) note(ctx context.Context, client *adminapi.Client, holder *topology.Shard) {
	l[holder.Name] = nil
	for _, lender := range client.Cluster.Lenders(holder) {
		l[holder.Name] = append(l[holder.Name], state.Lender{Name: lender.Name, Before: leasesNow(ctx, client, lender)})
	}
}

// leasesNow does not fail the backup: without an answer the keys are kept too, with guessed TTLs.
func leasesNow(ctx context.Context, client *adminapi.Client, shard *topology.Shard) *state.SavedLeases {
	const tries, within = 3, 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for range tries {
		if leases, err := askLeases(ctx, client, shard); err == nil {
			return leases
		}
	}
	return state.NoLeases()
}

func askLeases(ctx context.Context, client *adminapi.Client, shard *topology.Shard) (*state.SavedLeases, error) {
	leader, mark, err := repair.AcknowledgedIndex(ctx, client, shard)
	if err != nil {
		return nil, err
	}
	body, err := client.Do(ctx, http.MethodGet, leader.AdminAddress, "/state?leases=1&"+mark.Query(), nil)
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	stream := bufio.NewReader(body)
	if _, err := stream.ReadSlice('\n'); err != nil { // the summary
		return nil, err
	}
	return state.ReadLeases(s2.NewReader(stream))
}

// ended is called once all shards are in dir.
func (l loans) ended(dir string, shards []Shard) (ended []state.EndedLease, err error) {
	saved, seen := map[string]*state.SavedLeases{}, map[string][]*state.SavedLeases{}
	for _, lenders := range l {
		for _, lender := range lenders {
			seen[lender.Name] = append(seen[lender.Name], lender.Before)
		}
	}
	for _, shard := range slices.Backward(shards) { // lenders first
		if shard.isStripe() {
			continue
		}
		if saved[shard.Name], err = shard.readLeases(dir); err != nil {
			return nil, err
		}
		lenders := l[shard.Name]
		for i := range lenders {
			lenders[i].After, lenders[i].Seen = saved[lenders[i].Name], seen[lenders[i].Name]
		}
		if len(lenders) > 0 {
			ended = append(ended, saved[shard.Name].EndedLeases(shard.Name, lenders)...)
		}
	}
	return ended, nil
}

func (s Shard) readLeases(dir string) (*state.SavedLeases, error) {
	file, err := os.Open(s.file(dir))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return state.ReadLeases(s2.NewReader(file))
}

func (m Manifest) endedIn(lender string) []state.EndedLease {
	return slices.DeleteFunc(slices.Clone(m.EndedLeases), func(e state.EndedLease) bool { return e.Lender != lender })
}

// copyReviving writes the shard's state, with leases that had ended.
func (s Shard) copyReviving(dir string, ended []state.EndedLease, w io.Writer) error {
	return s.read(dir, func(r io.Reader) error {
		if len(ended) == 0 {
			_, err := io.Copy(w, r)
			return err
		}
		store, err := state.Restore(r)
		if err != nil {
			return err
		}
		defer store.Close()
		store.Revive(ended)
		snapshot := store.Snapshot()
		defer snapshot.Close()
		_, err = snapshot.WriteTo(w)
		return err
	})
}
