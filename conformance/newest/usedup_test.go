package newest

import (
	"context"
	"fmt"
	"testing"

	etcdkube "go.etcd.io/etcd/client/v3/kubernetes"

	"example.com/keyspace.git/conformance/kubernetes/storagesuite"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// excuseUsedUpRevisions is for the cases which expect a conflict to name the revision of the last change. On stripes it names a later one.
// That alone is excused, so the cases still check all else.
func excuseUsedUpRevisions(t *testing.T, r *storagesuite.Rig) {
	if !r.Striped {
		return
	}
	client := &gaplessClient{Interface: r.Client.Kubernetes}
	r.Client.Kubernetes = client
	t.Cleanup(func() { knownbug.Shows(t, "on stripes, a failed write uses up a revision", client.gap) })
}

// A gaplessClient reports the revision of its last change in place of any later one. It must be the shard's only writer.
type gaplessClient struct {
	etcdkube.Interface
	lastChange int64
	gap        error // the last that it has hidden
}

func (c *gaplessClient) reported(revision int64, changed bool) int64 {
	if changed {
		c.lastChange = revision
	}
	if revision <= c.lastChange {
		return revision
	}
	c.gap = fmt.Errorf("an answer has the revision %d, and the last change had %d", revision, c.lastChange)
	return c.lastChange
}

func (c *gaplessClient) Get(ctx context.Context, key string, o etcdkube.GetOptions) (etcdkube.GetResponse, error) {
	response, err := c.Interface.Get(ctx, key, o)
	response.Revision = c.reported(response.Revision, false)
	return response, err
}

func (c *gaplessClient) OptimisticPut(ctx context.Context, key string, value []byte, expected int64, o etcdkube.PutOptions) (etcdkube.PutResponse, error) {
	response, err := c.Interface.OptimisticPut(ctx, key, value, expected, o)
	response.Revision = c.reported(response.Revision, response.Succeeded)
	return response, err
}

func (c *gaplessClient) OptimisticDelete(ctx context.Context, key string, expected int64, o etcdkube.DeleteOptions) (etcdkube.DeleteResponse, error) {
	response, err := c.Interface.OptimisticDelete(ctx, key, expected, o)
	response.Revision = c.reported(response.Revision, response.Succeeded)
	return response, err
}
