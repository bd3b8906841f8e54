package operate

import (
	"crypto/rand"
	"fmt"
	"os/exec"
	"testing"

	"github.com/minio/minio-go/v7"
	s3keys "github.com/minio/minio-go/v7/pkg/credentials"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

// startBucket runs SeaweedFS on the last of a cluster's ports, with a bucket, and points the cluster's commands at it.
func startBucket(t *testing.T, c *harness.Cluster, name string) {
	const user, secret = "keyspace", "only-for-this-test"
	dir, port := t.TempDir(), c.Port+190
	argv := []string{"weed", "server", "-s3", "-dir", dir, "-ip", "127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=64", "-s3.port.iceberg=0"}
	for i, server := range []string{"s3", "master", "volume", "filer"} {
		argv = append(argv, fmt.Sprintf("-%s.port=%d", server, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", server, port+2*i+1))
	}
	address := fmt.Sprint("127.0.0.1:", port)
	c.Env = []string{"AWS_ACCESS_KEY_ID=" + user, "AWS_SECRET_ACCESS_KEY=" + secret, "AWS_ENDPOINT_URL_S3=http://" + address}
	c.Spawn(argv...)
	client, err := minio.New(address, &minio.Options{Creds: s3keys.NewStaticV4(user, secret, ""), MaxRetries: 1})
	check(t, err)
	c.WaitFor("SeaweedFS to make a bucket", func(adminapi.Status) bool {
		return client.MakeBucket(patient(t), name, minio.MakeBucketOptions{}) == nil
	})
}

func TestAnArchiveInObjectStorage(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("skipped: SeaweedFS's weed is not on the PATH")
	}
	c := harness.Start(t, harness.Options{Config: loneDefault})
	startBucket(t, c, "backups")
	client, value := c.Client(""), make([]byte, 1<<20)
	for i := range 18 { // so that a full copy is sent in parts
		_, _ = rand.Read(value)
		put(t, client, fmt.Sprint("large/", i), string(value))
	}
	const archive = "s3://backups/a cluster/"
	checkRetention(t, c, archive, func() {})
	expect(t, restoreMoment(t, c, loneDefault, archive).Client(""), "large/17", string(value))
	refused(t, c, "is not an archive", "verify", "s3://backups/a")
	refused(t, c, "holds other files", "backup", "--follow", "s3://backups", "--dir", c.Dir)
	c.Env = append(c.Env, "AWS_SECRET_ACCESS_KEY=wrong")
	refused(t, c, "signature", "verify", archive)
}
