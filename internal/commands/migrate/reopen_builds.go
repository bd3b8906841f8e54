package migrate

import (
	"context"
	"fmt"

	"example.com/keyspace.git/internal/host/adminapi"
)

// checkAllHeedReopening refuses while a replica or a router answers that would go on renewing the leases from before a reopening.
// No cluster version tells such a build apart, so their statuses do.
func checkAllHeedReopening(ctx context.Context, client *adminapi.Client) error {
	processes := client.Cluster.Processes()
	answers := client.AskAll(ctx, adminapi.AskStatus, adminapi.TargetsOf(processes))
	for _, p := range processes {
		var status struct {
			HeedsReopening bool `json:"heeds_reopening"`
		}
		if answers[p.AdminAddress].Decode(&status) == nil && !status.HeedsReopening {
			return fmt.Errorf("nothing was changed, since %s on %s runs an earlier release, which would renew leases that etcd has had, so a lock could get two holders: "+
				"install this program there, and restart `keyspace host`", p.ID, p.Machine.Name)
		}
	}
	return nil
}
