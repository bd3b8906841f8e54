package host

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestFoundingAGroupDeletesNothingThatItFinds(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	file := topology.Default(topology.DefaultPort)
	s := &site{dir: dir(t.TempDir()), cluster: file}
	s.Machines = file.MachineNames()
	folder := s.dir.dataDir(file.Default().Replicas[0].ID)
	must(s.dir.create())
	must(os.Mkdir(folder, privateDir))
	for _, keptIn := range []string{folder + ".*.old", folder} { // what is no log is set aside, and a log stays
		must(os.WriteFile(filepath.Join(folder, "keys"), nil, privateFile))
		must(s.foundNewGroups([]*topology.Shard{file.Default()}))
		if kept, _ := filepath.Glob(filepath.Join(keptIn, "keys")); len(kept) != 1 {
			t.Errorf("%s lacks the file", keptIn)
		}
	}
}
