package adminapi

import (
	"context"
	"net/http"
	"net/url"
)

// An IdleLog is a replica's log that a machine has, and does not run.
type IdleLog struct {
	Folder string `json:"folder"`
	Member uint64 `json:"member"`
}

// IdleLogs asks a supervisor for those of a group. One of the last release cannot tell of any.
func (c *Client) IdleLogs(ctx context.Context, s Supervisor, group string) (logs []IdleLog, err error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	if err = c.Get(ctx, s.Address, "/idle-logs?group="+url.QueryEscape(group), &logs); StatusOf(err) == http.StatusNotFound {
		return nil, nil
	}
	return logs, err
}
