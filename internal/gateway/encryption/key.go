package encryption

import (
	"bytes"
	"context"
	"crypto/sha256"

	"k8s.io/apiserver/pkg/storage/value"
)

// encryptedPrefix begins every encrypted value.
const encryptedPrefix = "k8s:enc:"

// A Key writes with one secret, and reads whatever its resource's providers can. It is safe for concurrent use. A nil Key leaves values as they are.
type Key struct {
	id      ID
	prefix  []byte // of its values, which names the provider, and a static key
	library value.Transformer
	seed    *seed // nil unless a KMS plugin guards it
}

// An ID is the same for Keys that write with the same secret. It is zero for a nil Key.
type ID [sha256.Size]byte

// ID returns the key's.
func (k *Key) ID() ID {
	if k == nil {
		return ID{}
	}
	return k.id
}

// FromKMS reports whether a reader needs its own KMS plugin's help, even if it writes with the same key.
func (k *Key) FromKMS() bool { return k != nil && k.seed != nil }

// WearsOut reports whether the key's nonces are short enough to repeat, which would give its values away.
func (k *Key) WearsOut() bool {
	return k != nil && bytes.HasPrefix(k.prefix, []byte(encryptedPrefix+"aesgcm:"))
}

// Encrypt never waits. The result is good only under that key of the store's.
func (k *Key) Encrypt(storeKey string, plain []byte) ([]byte, error) {
	switch {
	case k == nil:
		return plain, nil
	case k.seed != nil:
		return k.seed.encrypt(k.prefix, storeKey, plain)
	default:
		return k.library.TransformToStorage(context.Background(), plain, value.DefaultContext(storeKey))
	}
}

// Decrypt waits for the KMS plugin, if the value's seed is new to the gateway.
func (k *Key) Decrypt(ctx context.Context, storeKey string, stored []byte) ([]byte, error) {
	if k == nil {
		return stored, nil
	}
	envelope := k.envelopeOf(stored)
	if envelope != nil {
		return k.seed.plugin.decrypt(ctx, storeKey, envelope)
	}
	plain, _, err := k.library.TransformFromStorage(ctx, stored, value.DefaultContext(storeKey))
	return plain, err
}

// Matches reports whether a value names the provider and the key that k writes with. That takes no KMS plugin, and does not show that the secrets are the same.
func (k *Key) Matches(stored []byte) bool {
	switch {
	case k == nil:
		return !bytes.HasPrefix(stored, []byte(encryptedPrefix))
	case k.seed != nil:
		return k.envelopeOf(stored).GetKeyID() == k.seed.keyID
	default:
		return bytes.HasPrefix(stored, k.prefix)
	}
}
