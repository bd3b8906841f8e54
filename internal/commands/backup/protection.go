package backup

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/topology"
)

// checkProtection refuses a cluster that would serve the backup in dir to anyone, if the one that it came from did not.
func checkProtection(dir string, cluster *topology.Cluster) error {
	name := filepath.Join(dir, clusterFile)
	hadTLS, rules, err := readProtection(dir)
	if err != nil {
		return err
	}
	const advice = "give --config a cluster file that has %[1]s, such as %[2]s; or, to do without, first delete %[1]s from that file"
	switch {
	case hadTLS && cluster.Machines[0].TLS == nil:
		return fmt.Errorf("the backup's cluster required TLS, and this one would serve its data without: "+advice, "`tls`", name)
	case denies(rules) && !denies(cluster.Admission):
		return fmt.Errorf("the backup's cluster denied some requests, and this one would deny none: "+advice, "the `deny` rules", name)
	}
	return nil
}

func readProtection(dir string) (hadTLS bool, rules access.Config, err error) {
	text, err := os.ReadFile(Layout(dir))
	hadTLS, rules, invalid := topology.ParseProtection(text)
	if err = cmp.Or(err, invalid); err != nil {
		err = fmt.Errorf("cannot tell from %s how the backup's cluster was protected: %w", Layout(dir), err)
	}
	return hadTLS, rules, err
}

func denies(c access.Config) bool {
	return slices.ContainsFunc(c.Rules, func(r access.Rule) bool { return r.Deny })
}
