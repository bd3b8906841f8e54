package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
)

const bucketScheme = "s3://"

// A bucket is a prefix in S3, or in a server like it. It takes its server and keys from AWS's variables, or the keys from AWS's file.
type bucket struct {
	client       *minio.Client
	name, prefix string
	anonymous    bool
	versioned    *atomic.Bool // it gave a version to the last file that was saved, which shows that with no further right
}

func openBucket(place string) (Storage, error) {
	endpoint := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	server, err := url.Parse(endpoint)
	if err != nil || server.Scheme != "https" && server.Scheme != "http" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, and must begin with https:// or http://", endpoint)
	}
	transport, err := impatientTransport(server.Scheme == "https")
	if err != nil {
		return nil, err
	}
	keys := &renewedKeys{Chain: credentials.Chain{Providers: []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}}}
	found, _ := keys.RetrieveWithCredContext(nil) // without keys, requests are not signed
	client, err := minio.New(server.Host, &minio.Options{
		Secure: server.Scheme == "https", Region: os.Getenv("AWS_REGION"), Transport: transport, Creds: credentials.New(keys),
	})
	name, prefix, _ := strings.Cut(strings.TrimPrefix(place, bucketScheme), "/")
	return bucket{client, name, strings.Trim(path.Clean("/"+prefix), "/"), found.AccessKeyID == "", new(atomic.Bool)}, err
}

// renewedKeys are read again every few seconds, since a follower outlives those in the file.
type renewedKeys struct {
	credentials.Chain
	read time.Time
}

func (k *renewedKeys) RetrieveWithCredContext(c *credentials.CredContext) (credentials.Value, error) {
	k.read = time.Now()
	return k.Chain.RetrieveWithCredContext(c)
}

func (k *renewedKeys) IsExpired() bool {
	return time.Since(k.read) > 5*time.Second || k.Chain.IsExpired()
}

func (b bucket) String() string { return bucketScheme + path.Join(b.name, b.prefix) }

func (b bucket) Lock() (io.Closer, error) { return nil, errNoLocks }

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
	body, size := io.MultiReader(bytes.NewReader(first), content), int64(-1)
	if len(first) < partBytes { // it takes one request, and not three
		body, size = bytes.NewReader(first), int64(len(first)) // which the client can send again
	}
	if err == nil {
		var saved minio.UploadInfo
		saved, err = b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), body, size, minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true}) // as Object Lock demands
		if err == nil {
			b.versioned.Store(saved.VersionID != "" && saved.VersionID != "null")
		}
	}
	content.CloseWithError(err)
	return b.about(name, cmp.Or(writing.Wait(), err))
}

func (b bucket) Open(ctx context.Context, name string) (_ io.ReadCloser, err error) {
	var d download
	d.from = func(offset int64) (io.ReadCloser, error) {
		var rest minio.GetObjectOptions
		if offset > 0 {
			_ = rest.SetRange(offset, 0) // it is a valid one
		}
		content, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), rest)
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			err = fs.ErrNotExist
		} else if err == nil && offset == 0 {
			d.size = info.Size
		}
		return content, b.about(name, err)
	}
	if d.ReadCloser, err = d.from(0); err != nil {
		return nil, err
	}
	return &d, nil
}

func (b bucket) List(ctx context.Context) ([]string, error) { return b.list(ctx, "", "", true) }

func (b bucket) ListIn(ctx context.Context, folder, after string) ([]string, error) {
	return b.list(ctx, folder, after, false)
}

func (b bucket) list(ctx context.Context, folder, after string, recursive bool) (names []string, err error) {
	inside := strings.TrimPrefix(b.prefix+"/", "/")
	rest := minio.ListObjectsOptions{Prefix: inside + folder, Recursive: recursive}
	if after != "" {
		rest.StartAfter = inside + after
	}
	for resumed := 0; resumed <= mostResumptions; resumed++ {
		err = nil
		for object := range b.client.ListObjectsIter(ctx, b.name, rest) {
			if err = object.Err; err != nil {
				break
			}
			name, isFolder := strings.TrimPrefix(object.Key, inside), strings.HasSuffix(object.Key, "/")
			if name > after && name != folder && (!isFolder || !recursive) { // a console makes an object for a folder
				names = append(names, name)
			}
			if !isFolder {
				rest.StartAfter, resumed = object.Key, 0
			}
		}
		if _, broken := errors.AsType[*url.Error](err); err == nil || broken || minio.ToErrorResponse(err).Code != "" { // the client has tried those again
			break
		}
	}
	return names, b.about("", cmp.Or(ctx.Err(), err))
}

func (b bucket) Remove(ctx context.Context, name string) error {
	return b.about(name, b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{}))
}

// CheckRemovals leaves old versions alone, since they are what a versioned bucket is for: they undo a mistaken or hostile deletion.
func (b bucket) CheckRemovals(ctx context.Context) error {
	if !b.versioned.Load() {
		return nil
	}
	inside := strings.TrimPrefix(b.prefix+"/", "/")
	advice := fmt.Sprintf("%v keeps versions, so a deleted file keeps its space and its Secrets. It needs a lifecycle rule for the prefix %q with NoncurrentVersionExpiration, and ExpiredObjectDeleteMarker", b, inside)
	configuration, err := b.client.GetBucketLifecycle(ctx, b.name)
	if minio.ToErrorResponse(err).Code == "NoSuchLifecycleConfiguration" {
		return errors.New(advice)
	}
	if err != nil {
		return fmt.Errorf("%s. Its rules cannot be read: %w", advice, err)
	}
	for _, rule := range configuration.Rules {
		// A rule may also select by tags, which no file of an archive has, or by size, or may keep some versions for ever.
		filter, expiration := rule.RuleFilter, rule.NoncurrentVersionExpiration
		onlyPrefix := filter.Tag.IsEmpty() && filter.And.IsEmpty() && filter.ObjectSizeGreaterThan == 0 && filter.ObjectSizeLessThan == 0
		if rule.Status == "Enabled" && onlyPrefix && strings.HasPrefix(inside, rule.Prefix+filter.Prefix) && !expiration.IsDaysNull() && expiration.NewerNoncurrentVersions == 0 {
			return nil
		}
	}
	return errors.New(advice)
}

func (b bucket) about(name string, err error) error {
	if b.anonymous && minio.ToErrorResponse(err).StatusCode == http.StatusForbidden {
		err = fmt.Errorf("%w (no keys were found: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or put them in ~/.aws/credentials)", err)
	}
	if err != nil {
		return fmt.Errorf("%v/%s: %w", b, name, err)
	}
	return nil
}
