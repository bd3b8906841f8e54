package backup

import (
	"fmt"
	"path/filepath"
	"slices"

	"keyspace/internal/admission"
	"keyspace/internal/topology"
)

// checkProtection refuses a cluster that would serve the backup in dir to anyone, if the one that it came from did not.
func checkProtection(dir string, cluster *topology.Cluster) error {
	name := filepath.Join(dir, clusterFile)
	was, err := topology.Load(name)
	if err != nil {
		return fmt.Errorf("cannot tell how the backup's cluster was protected: %w", err)
	}
	const advice = "give --config a cluster file that has %[1]s, such as %[2]s; or, to do without, first delete %[1]s from that file"
	switch {
	case was.Machines[0].TLS != nil && cluster.Machines[0].TLS == nil:
		return fmt.Errorf("the backup's cluster required TLS, and this one would serve its data without: "+advice, "`tls`", name)
	case denies(was) && !denies(cluster):
		return fmt.Errorf("the backup's cluster denied some requests, and this one would deny none: "+advice, "the `deny` rules", name)
	}
	return nil
}

func denies(c *topology.Cluster) bool {
	return slices.ContainsFunc(c.Admission.Rules, func(r admission.Rule) bool { return r.Deny })
}
