package backup

import (
	"path/filepath"

	"github.com/klauspost/compress/s2"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/version"
)

// clusterVersion returns the highest that was in force in any shard, so that one which starts empty gets that too.
// A file that cannot be read is reported by the machines that need it.
func (m Manifest) clusterVersion(dir string) version.Number {
	highest := version.First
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
