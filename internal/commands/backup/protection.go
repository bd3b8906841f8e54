package backup

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// checkProtection refuses a cluster that would serve the backup in dir to a client that the one it came from did not.
func checkProtection(dir string, cluster *topology.Cluster) error {
	name := filepath.Join(dir, clusterFile)
	hadTLS, rules, err := readProtection(dir)
	if err != nil {
		return err
	}
	const advice = "give --config a cluster file that has %[1]s, such as %[2]s; or, to do without, first delete %[1]s from that file"
	switch lifted := rules.OpenedBy(cluster.Admission); {
	case hadTLS && cluster.Machines[0].TLS == nil:
		return fmt.Errorf("the backup's cluster required TLS, and this one would serve its data without: "+advice, "`tls`", name)
	case lifted != "":
		return fmt.Errorf("the backup's cluster denied %s, and this one would allow it: %s", lifted, fmt.Sprintf(advice, "the `deny` rules", name))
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

// Removals returns the machines that a restore of the backup in dir must shut out.
func Removals(dir string) []string {
	manifest, _ := readManifest(dir) // Founder reports a failure
	return manifest.Removals.Names()
}

// runningRules returns rules that deny whatever the catalog, a router or a machine with replicas does. The
// caller's file may be old, so its rules count only if none of them answers.
func runningRules(ctx context.Context, client *adminapi.Client, latest adminapi.Supervisor) access.Config {
	var addresses []string
	for _, m := range adminapi.Stores(client.Cluster) {
		addresses = append(addresses, m.AdminAddress)
	}
	for _, r := range client.Cluster.Routers {
		addresses = append(addresses, r.AdminAddress)
	}
	answers, _, _ := client.RulesAt(ctx, addresses)
	if len(answers) == 0 {
		return client.Cluster.Admission
	}
	var rules access.Config
	if file, err := client.Cluster.ParseLater([]byte(latest.State.File)); err == nil && latest.Leads { // those that answer may be behind
		rules = file.Admission
	}
	for _, address := range addresses {
		if answer, ok := answers[address]; ok {
			rules = answer.And(rules)
		}
	}
	return rules
}
