package drill

import (
	"context"
	"fmt"
	"os/exec"

	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/wire/trust"
)

// The holders that `keyspace certs` issues to by default.
const clientName, adminName = "kube-apiserver", "operator"

// Certificates are those of a store that a drill starts.
type Certificates struct{ Dir string }

// Issue has the keyspace program make them for a cluster file's machines.
func (c Certificates) Issue(ctx context.Context, keyspace, clusterFile string) error {
	if output, err := exec.CommandContext(ctx, keyspace, "certs", "--config", clusterFile, "--out", c.Dir).CombinedOutput(); err != nil {
		return fmt.Errorf("make certificates: %w: %s", err, output)
	}
	return nil
}

// Client returns the files that the load is sent with.
func (c Certificates) Client() plan.TLSFiles { return c.files(trust.Client, clientName) }

// Admin returns an administrator's files.
func (c Certificates) Admin() plan.TLSFiles { return c.files(trust.Admin, adminName) }

func (c Certificates) files(role trust.Role, name string) plan.TLSFiles {
	files := trust.Files(c.Dir, role, name)
	return plan.TLSFiles{CA: files.CA, Cert: files.Cert, Key: files.Key}
}
