package backup

import (
	"io"
	"path/filepath"

	"github.com/klauspost/compress/s2"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/version"
)

// clusterVersion returns the highest that was in force in any shard, so that one which starts empty gets that too.
// A file that cannot be read is reported by the machines that need it.
func (m Manifest) clusterVersion(dir string) version.Number {
	highest := max(version.First, min(m.ClusterVersion, version.Newest))
	for _, s := range m.Shards {
		file, err := openFile(filepath.Join(dir, s.File()))
		if err != nil {
			continue
		}
		if n, err := state.PeekVersion(s2.NewReader(file)); err == nil && n <= version.Newest {
			highest = max(highest, n)
		}
		if _ = file.Close(); highest == version.Newest {
			break
		}
	}
	return highest
}

func foundAt(n version.Number, cluster *topology.Cluster, id, dataDir string, epoch uint64, writeState func(io.Writer) error) error {
	if err := replica.FoundFrom(cluster, id, dataDir, epoch, writeState); err != nil {
		return err
	}
	return replica.RequireVersion(cluster, id, dataDir, n)
}
