package direct

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	coordination "k8s.io/api/coordination/v1"

	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/encryption"
	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/gateway/upstream"
)

const (
	// A write waits this long for the KMS plugin to decrypt a seed that is new here. It is then forwarded, since an apiserver may know that seed.
	seedPatience = 500 * time.Millisecond
	// While an apiserver cannot read the trial's object, its lists of that resource fail. So a trial that has failed is seldom repeated.
	trialRest = time.Minute
	// trialLife is the TTL of that object, which so goes by itself if the gateway dies. A KMS plugin has 3 s by default.
	trialLife = 10 * time.Second

	errNotEncrypted  = clearance.ObjectionError("it does not encrypt them, unlike the gateway's --encryption-provider-config")
	errEncrypted     = clearance.ObjectionError("it encrypts them: give the gateway a copy of its --encryption-provider-config")
	errOtherKey      = clearance.ObjectionError("it encrypts them with another provider, key or KMS key ID than the gateway, as it does during a rotation")
	errOtherSecret   = clearance.ObjectionError("its key has the same name as the gateway's, and another secret")
	errCannotDecrypt = clearance.ObjectionError("it could not read a value that the gateway had encrypted: check its KMS plugin")
)

// decrypted passes on what the store has read. A value that cannot be decrypted is an apiserver's to judge.
func (w *write) decrypted(next func(store.Copy, error)) func(store.Copy, error) {
	if w.terms.Key == nil {
		return next
	}
	return func(found store.Copy, err error) {
		if err != nil || found.Revision == 0 {
			next(found, err)
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(w.ctx, seedPatience)
			found.Value, err = w.terms.Key.Decrypt(ctx, w.key, found.Value)
			cancel()
			if err != nil {
				w.decline()
			} else {
				next(found, nil)
			}
		}()
	}
}

// decryptAsOwn takes what an apiserver has just stored. It objects unless the gateway writes with the same key.
func (p *probe) decryptAsOwn(ctx context.Context, stored []byte) ([]byte, error) {
	var none *encryption.Key
	switch {
	case p.key.Matches(stored):
	case p.key == nil:
		return nil, errEncrypted
	case none.Matches(stored):
		return nil, errNotEncrypted
	default:
		return nil, errOtherKey
	}
	plain, err := p.key.Decrypt(ctx, p.storeKey(), stored)
	if err != nil && !errors.Is(err, encryption.ErrPlugin) {
		return nil, errOtherSecret
	}
	return plain, err
}

// trials remembers which apiservers have read a value under the gateway's present seed. It is safe for concurrent use.
//
// The same key ID shows only that an apiserver's plugin should be able to decrypt that seed. A trial shows that it has, and leaves the seed
// in that apiserver's cache. So a later outage of the KMS fails no read there.
type trials struct{ last sync.Map } // of trial, by trialOf

type trialOf struct {
	server string
	prefix string // of the table
}

type trial struct {
	key encryption.ID
	at  time.Time
	err error
}

// ensure makes a trial, if one is due. The probe's object must be stored, and have passed.
func (t *trials) ensure(ctx context.Context, p *probe) error {
	if !p.key.FromKMS() {
		return nil
	}
	of := trialOf{p.server.String(), p.table.prefix}
	found, _ := t.last.Load(of)
	last, _ := found.(trial)
	if last.key == p.key.ID() && (last.err == nil || time.Since(last.at) < trialRest) {
		return last.err
	}
	err := p.readsOwnValue(ctx)
	if err == nil || errors.Is(err, errCannotDecrypt) {
		t.last.Store(of, trial{p.key.ID(), time.Now(), err})
	}
	return err
}

// readsOwnValue encrypts the probe's object anew, has the apiserver read it, and puts the apiserver's own bytes back so that it can delete them.
func (p *probe) readsOwnValue(ctx context.Context) error {
	ours, err := p.key.Encrypt(p.storeKey(), p.stored.Value)
	if err != nil {
		return err
	}
	stored, cancel := context.WithTimeout(ctx, trialLife)
	defer cancel()
	err = p.overwrite(stored, ours)
	if err == nil {
		err = p.dryWrite(stored)
	}
	err = cmp.Or(stored.Err(), err) // a later answer may be about a missing object
	restoreErr := p.overwrite(context.WithoutCancel(ctx), p.storedBytes)
	if restoreErr != nil {
		return errors.Join(err, fmt.Errorf("put %s back: %w", p.storeKey(), restoreErr))
	}
	return err
}

// dryWrite makes the apiserver read the store, and not its cache. It needs no more rights than the probe has.
func (p *probe) dryWrite(ctx context.Context) (err error) {
	if p.api.Group == coordination.GroupName {
		lease := new(coordination.Lease)
		lease.Name, lease.ResourceVersion = p.name, fmt.Sprint(p.stored.Revision)
		_, err = p.ask(ctx, nil, http.MethodPut, dryRun, lease, nil)
	} else {
		_, err = p.ask(ctx, nil, http.MethodPatch, dryRun, struct{}{}, nil)
	}
	refusal, refused := errors.AsType[*upstream.StatusError](err)
	if refused && refusal.Code == http.StatusInternalServerError {
		return errCannotDecrypt
	}
	return err
}

// overwrite stores a value in place of whatever the probe's key has, which it reads first since an earlier swap may be in doubt.
func (p *probe) overwrite(ctx context.Context, value []byte) error {
	old, _, err := p.table.shard.Get(p.storeKey())
	if err != nil {
		return err
	}
	p.stored.Revision, err = p.table.shard.SwapWithTTL(ctx, p.storeKey(), old.Revision, value, trialLife)
	if err == nil && p.stored.Revision == 0 {
		err = errors.New("another client has written the probe's object")
	}
	return err
}
