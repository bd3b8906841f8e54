package encryption

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"k8s.io/apimachinery/pkg/util/uuid"
	apiserver "k8s.io/apiserver/pkg/apis/apiserver/v1"
	"k8s.io/apiserver/pkg/storage/value"
	"k8s.io/apiserver/pkg/storage/value/encrypt/aes"
	"k8s.io/apiserver/pkg/storage/value/encrypt/envelope/kmsv2"
	envelopes "k8s.io/apiserver/pkg/storage/value/encrypt/envelope/kmsv2/v2"
	"k8s.io/kms/pkg/service"
)

// With KMS v2, each value has a key of its own, which is derived from a seed. Its envelope holds that seed as the KMS has encrypted it.
//
// The library's transformer takes up a new seed at a moment of its own, and keeps each value's key for ten minutes, which in a flood is
// gigabytes. So it only makes the seeds and decides when they expire. A Key holds one of them, and uses the library's cipher with no cache.

// ErrPlugin says that the KMS plugin did not decrypt a seed, so nothing is known of the value.
var ErrPlugin = errors.New("the gateway's KMS plugin")

// errNoSeed stands for the library's errors, which name the time and so differ at each try.
var errNoSeed = errors.New("the gateway's KMS plugin has given no key, or has failed for three minutes")

// A seed is one that the gateway writes with.
type seed struct {
	plugin *plugin
	keyID  string
	secret []byte
	rest   []byte // of each envelope, after the data
}

func kmsSource(ctx context.Context, provider *apiserver.KMSConfiguration, library value.Transformer) keySource {
	client, err := kmsv2.NewGRPCService(ctx, provider.Endpoint, provider.Name, provider.Timeout.Duration)
	if err != nil {
		return failing(err)
	}
	p := &plugin{ctx: ctx, client: client}
	prefix := []byte(encryptedPrefix + "kms:v2:" + provider.Name + ":")
	var last *Key
	return func() (*Key, error) {
		sample, err := library.TransformToStorage(ctx, []byte("sample"), value.DefaultContext("sample"))
		envelope := parseEnvelope(sample, prefix)
		if err != nil || envelope == nil {
			return nil, errNoSeed
		}
		id := ID(sha256.Sum256([]byte(string(prefix) + seedName(envelope))))
		if id == last.ID() {
			return last, nil
		}
		s, err := p.seedOf(envelope)
		if err != nil {
			return nil, err
		}
		last = &Key{id: id, prefix: prefix, library: library, seed: s}
		return last, nil
	}
}

// parseEnvelope returns nil unless a value has the prefix, and its key comes from a seed.
func parseEnvelope(stored, prefix []byte) *envelopes.EncryptedObject {
	encoded, ours := bytes.CutPrefix(stored, prefix)
	envelope := new(envelopes.EncryptedObject)
	if !ours || proto.Unmarshal(encoded, envelope) != nil || kmsv2.ValidateEncryptedObject(envelope) != nil ||
		envelope.GetEncryptedDEKSourceType() != envelopes.EncryptedDEKSourceType_HKDF_SHA256_XNONCE_AES_GCM_SEED {
		return nil
	}
	return envelope
}

func (k *Key) envelopeOf(stored []byte) *envelopes.EncryptedObject {
	if k.seed == nil {
		return nil
	}
	return parseEnvelope(stored, k.prefix)
}

func seedName(envelope *envelopes.EncryptedObject) string {
	return envelope.GetKeyID() + "\x00" + string(envelope.GetEncryptedDEKSource())
}

func (s *seed) encrypt(prefix []byte, storeKey string, plain []byte) ([]byte, error) {
	const dataField, mostHeadBytes = 1, 8
	cipher, err := aes.NewHKDFExtendedNonceGCMTransformer(s.secret)
	if err != nil {
		return nil, err
	}
	data, err := cipher.TransformToStorage(context.Background(), plain, value.DefaultContext(storeKey))
	if err != nil {
		return nil, err
	}
	stored := append(make([]byte, 0, len(prefix)+mostHeadBytes+len(data)+len(s.rest)), prefix...)
	stored = protowire.AppendBytes(protowire.AppendTag(stored, dataField, protowire.BytesType), data)
	return append(stored, s.rest...), nil
}

// A plugin decrypts each seed once. There is one seed for each start of an apiserver or a gateway, and for each key ID. It is safe for concurrent use.
type plugin struct {
	ctx     context.Context
	client  service.Service
	secrets sync.Map // by seedName
	asking  singleflight.Group
}

func (p *plugin) seedOf(envelope *envelopes.EncryptedObject) (*seed, error) {
	secret, err := p.secretOf(p.ctx, envelope)
	if err != nil {
		return nil, err
	}
	envelope.EncryptedData = nil
	rest, err := proto.Marshal(envelope)
	return &seed{plugin: p, keyID: envelope.GetKeyID(), secret: secret, rest: rest}, err
}

// secretOf goes on asking after ctx has ended, so that a slow plugin's answer serves later callers.
func (p *plugin) secretOf(ctx context.Context, envelope *envelopes.EncryptedObject) ([]byte, error) {
	name := seedName(envelope)
	secret, known := p.secrets.Load(name)
	if known {
		return secret.([]byte), nil
	}
	answered := p.asking.DoChan(name, func() (any, error) {
		request := &service.DecryptRequest{Ciphertext: envelope.GetEncryptedDEKSource(), KeyID: envelope.GetKeyID(), Annotations: envelope.GetAnnotations()}
		secret, err := p.client.Decrypt(p.ctx, string(uuid.NewUUID()), request)
		if err == nil {
			p.secrets.Store(name, secret)
		}
		return secret, err
	})
	select {
	case answer := <-answered:
		if answer.Err != nil {
			return nil, fmt.Errorf("%w did not decrypt a seed: %w", ErrPlugin, answer.Err)
		}
		return answer.Val.([]byte), nil
	case <-ctx.Done():
		return nil, fmt.Errorf("%w has not answered: %w", ErrPlugin, ctx.Err())
	}
}

func (p *plugin) decrypt(ctx context.Context, storeKey string, envelope *envelopes.EncryptedObject) ([]byte, error) {
	secret, err := p.secretOf(ctx, envelope)
	if err != nil {
		return nil, err
	}
	cipher, err := aes.NewHKDFExtendedNonceGCMTransformer(secret)
	if err != nil {
		return nil, err
	}
	plain, _, err := cipher.TransformFromStorage(ctx, envelope.GetEncryptedData(), value.DefaultContext(storeKey))
	return plain, err
}
