// Package encryption encrypts and decrypts stored values as an apiserver with the same EncryptionConfiguration would.
//
// k8s.io/apiserver loads the file, follows the KMS plugin's key ID, and makes the seeds. A Keyring hands out each resource's present Key,
// which never changes. So package clearance can test one Key against the apiservers, and no write uses another before that too is tested.
// See journal/encrypting-direct-writes.md.
package encryption

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"k8s.io/apimachinery/pkg/runtime/schema"

	"example.com/keyspace.git/internal/wire/pause"
)

const reloadEvery = time.Second

// A Keyring is safe for concurrent use. A nil Keyring encrypts nothing.
type Keyring struct {
	path      string
	resources []schema.GroupResource
	config    *config // belongs to follow
	present   atomic.Pointer[map[schema.GroupResource]presentKey]
}

// A presentKey is zero for a resource that is not encrypted.
type presentKey struct {
	key *Key
	err error
}

// Open follows a file until ctx ends. It fails only if that is no EncryptionConfiguration. Later it keeps the last usable one, as an apiserver does.
func Open(ctx context.Context, path string, resources []schema.GroupResource, log *slog.Logger) (*Keyring, error) {
	r := &Keyring{path: path, resources: resources}
	err := r.reload(ctx)
	if err != nil {
		return nil, err
	}
	r.publish()
	go r.follow(ctx, log)
	return r, nil
}

// Key returns nil and no error for a resource that is not encrypted. It returns the same pointer until the key may have changed.
func (r *Keyring) Key(resource schema.GroupResource) (*Key, error) {
	if r == nil {
		return nil, nil
	}
	present := (*r.present.Load())[resource]
	return present.key, present.err
}

func (r *Keyring) follow(ctx context.Context, log *slog.Logger) {
	for reported := ""; pause.For(ctx, reloadEvery); r.publish() {
		err := r.reload(ctx)
		if err != nil && err.Error() != reported {
			log.Error("--encryption-provider-config is unusable, so the last good one stays in use", "error", err)
		}
		reported = fmt.Sprint(err)
	}
}

func (r *Keyring) reload(ctx context.Context) error {
	text, err := os.ReadFile(r.path)
	if err != nil || r.config != nil && bytes.Equal(text, r.config.text) {
		return err
	}
	next, err := loadConfig(ctx, r.path, text, r.resources)
	if err != nil {
		return err
	}
	if next.refusal != nil && r.config != nil && r.config.refusal == nil {
		next.close()
		return next.refusal
	}
	again, err := os.ReadFile(r.path)
	if err != nil || !bytes.Equal(again, text) { // the library has read the file for itself
		next.close()
		return errors.New(r.path + " has changed while it was read")
	}
	if r.config != nil {
		r.config.close()
	}
	r.config = next
	return nil
}

func (r *Keyring) publish() {
	present := map[schema.GroupResource]presentKey{}
	for resource, keys := range r.config.keys {
		key, err := keys()
		present[resource] = presentKey{key, err}
	}
	r.present.Store(&present)
}
