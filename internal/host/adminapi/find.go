package adminapi

import (
	"cmp"
	"context"
)

// Find is Current for a caller that has several ways to one cluster, and must not take silence for an answer.
// It goes by the first that reaches a leader of the catalog, or else by the latest copy. With neither, it returns no client.
func Find(ctx context.Context, ways ...*Client) (found *Client, latest Supervisor, failure error) {
	for _, c := range ways {
		s := c.Patient().survey(ctx)
		file, err := s.file(c.Cluster)
		switch best := s.best(); {
		case err != nil || best.IsNew():
			failure = cmp.Or(failure, err, s.trouble())
		case best.Leads:
			return c.by(file, s), best, nil
		case found == nil || file.Generation > found.Cluster.Generation:
			found, latest = c.by(file, s), best
		}
	}
	if found == nil {
		return nil, latest, failure
	}
	return found, latest, nil
}
