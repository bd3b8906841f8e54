package host

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// splitLabel is the file in a replica's folder that has its adminapi.SplitLabel.
const splitLabel = "split.json"

// labelForgottenSplits marks the logs of the shards that an earlier file had split off, and that the site's lacks.
func (s *site) labelForgottenSplits(before *site) error {
	if before.unconfirmed || before.Lineage != s.Lineage {
		return nil
	}
	for _, r := range before.ownReplicas() {
		if r.Shard.Split != topology.SplitOff || s.cluster.Shard(r.Shard.Name) != nil {
			continue
		}
		label, err := json.Marshal(labelOf(before.cluster, r.Shard))
		if folder := dir(s.dir.dataDir(r.ID)); err == nil {
			err = folder.writeFile(folder.path(splitLabel), label)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func labelOf(file *topology.Cluster, shard *topology.Shard) adminapi.SplitLabel {
	label := adminapi.SplitLabel{Prefix: shard.Prefixes[0], Class: string(shard.Class), Replicas: len(shard.Wanted)}
	for _, other := range file.Shards {
		if other.Split == topology.SplitOff && other != shard &&
			(other == shard.From || other.From == shard.From && strings.HasPrefix(other.Prefixes[0], label.Prefix)) {
			label.After = append(label.After, other.Name)
		}
	}
	return label
}

func splitLabelIn(folder string) *adminapi.SplitLabel {
	var label adminapi.SplitLabel
	if text, err := os.ReadFile(filepath.Join(folder, splitLabel)); err != nil || json.Unmarshal(text, &label) != nil {
		return nil
	}
	return &label
}
