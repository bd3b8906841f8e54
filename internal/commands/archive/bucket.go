package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
)

const bucketScheme = "s3://"

// A bucket is a prefix in S3, or in a server like it. It takes its server and credentials from where AWS's tools do.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

func openBucket(place string) (Storage, error) {
	endpoint := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	server, err := url.Parse(endpoint)
	if err != nil || server.Scheme != "https" && server.Scheme != "http" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, and must begin with https:// or http://", endpoint)
	}
	client, err := minio.New(server.Host, &minio.Options{
		Secure: server.Scheme == "https", Region: os.Getenv("AWS_REGION"), MaxRetries: 3,
		Creds: credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
	})
	name, prefix, _ := strings.Cut(strings.TrimPrefix(place, bucketScheme), "/")
	return bucket{client, name, strings.Trim(path.Clean("/"+prefix), "/")}, err
}

func (b bucket) String() string { return bucketScheme + path.Join(b.name, b.prefix) }

// Claim has no lock to take. Two followers would write two chains, each of which is sound.
func (b bucket) Claim() (io.Closer, error) { return io.NopCloser(nil), nil }

func (b bucket) Save(ctx context.Context, name string, write func(io.Writer) error) error {
	const partBytes = 16 << 20 // so a file may have 156 GiB
	content, w := io.Pipe()
	var writing errgroup.Group
	writing.Go(func() error {
		err := write(w)
		w.CloseWithError(err)
		return err
	})
	first, err := io.ReadAll(io.LimitReader(content, partBytes))
	size := int64(-1)
	if len(first) < partBytes { // it takes one request, and not three
		var cancel context.CancelFunc
		size = int64(len(first))
		ctx, cancel = context.WithTimeout(ctx, time.Minute)
		defer cancel()
	}
	if err == nil {
		_, err = b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), io.MultiReader(bytes.NewReader(first), content), size, minio.PutObjectOptions{PartSize: partBytes})
	}
	content.CloseWithError(err)
	return b.about(name, cmp.Or(writing.Wait(), err))
}

func (b bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	content, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return content, b.about(name, err)
}

func (b bucket) List(ctx context.Context) (names []string, err error) {
	inside := strings.TrimPrefix(b.prefix+"/", "/")
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: inside, Recursive: true}) {
		if object.Err != nil {
			return nil, b.about("", object.Err)
		}
		if !strings.HasSuffix(object.Key, "/") { // which a console makes for a folder
			names = append(names, strings.TrimPrefix(object.Key, inside))
		}
	}
	return names, ctx.Err()
}

func (b bucket) Remove(ctx context.Context, name string) error {
	return b.about(name, b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{}))
}

func (b bucket) about(name string, err error) error {
	if err != nil {
		return fmt.Errorf("%v/%s: %w", b, name, err)
	}
	return nil
}
