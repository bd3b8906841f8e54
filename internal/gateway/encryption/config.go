package encryption

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer/json"
	"k8s.io/apimachinery/pkg/util/validation/field"
	apiserverapi "k8s.io/apiserver/pkg/apis/apiserver"
	apiserver "k8s.io/apiserver/pkg/apis/apiserver/v1"
	"k8s.io/apiserver/pkg/apis/apiserver/validation"
	"k8s.io/apiserver/pkg/server/healthz"
	"k8s.io/apiserver/pkg/server/options/encryptionconfig"
	"k8s.io/apiserver/pkg/storage/value"

	"example.com/keyspace.git/internal/wire/pause"
)

const reloads = true // which also gives all KMS plugins one health check

// A config is one reading of the file.
type config struct {
	text    []byte
	keys    map[schema.GroupResource]keySource // of the resources that are encrypted
	refusal error                              // the library's, after which no key is usable
	close   context.CancelFunc                 // ends its connections to KMS plugins
}

// A keySource returns one resource's present key. It may wait for a KMS plugin, and is not safe for concurrent use.
type keySource func() (*Key, error)

func failing(err error) keySource {
	return func() (*Key, error) {
		return nil, fmt.Errorf("the gateway cannot use the keys in --encryption-provider-config: %w", err)
	}
}

// loadConfig touches no key and no KMS plugin unless one of the resources is encrypted.
func loadConfig(ctx context.Context, path string, text []byte, resources []schema.GroupResource) (*config, error) {
	var file apiserver.EncryptionConfiguration
	scheme := runtime.NewScheme()
	scheme.AddKnownTypes(apiserver.SchemeGroupVersion, &file)
	_, _, err := json.NewSerializerWithOptions(json.DefaultMetaFactory, scheme, scheme, json.SerializerOptions{Yaml: true, Strict: true}).Decode(text, nil, &file)
	if err != nil || len(file.Resources) == 0 || file.Kind != "EncryptionConfiguration" || file.APIVersion == "" {
		return nil, errors.New(path + " is not an EncryptionConfiguration") // a parser's own error could quote a key
	}
	apiserver.SetObjectDefaults_EncryptionConfiguration(&file)
	err = validateButForBlankSecrets(&file) // also if it encrypts neither resource, which may be a slip
	ctx, stop := context.WithCancel(ctx)
	c := &config{text: text, keys: map[schema.GroupResource]keySource{}, close: stop}
	var loaded *encryptionconfig.EncryptionConfiguration
	for _, resource := range resources {
		provider := writingProvider(&file, resource)
		if provider == nil {
			continue
		}
		if loaded == nil && err == nil {
			loaded, err = load(ctx, path)
		}
		if err != nil {
			c.keys[resource] = failing(err)
		} else {
			c.keys[resource] = sourceOf(ctx, provider, encryptionconfig.StaticTransformers(loaded.Transformers).TransformerForResource(resource))
		}
	}
	c.refusal = err
	return c, nil
}

// validateButForBlankSecrets applies the library's rules. A gateway that needs no key may have none. The error shows no secret.
func validateButForBlankSecrets(file *apiserver.EncryptionConfiguration) error {
	var internal apiserverapi.EncryptionConfiguration
	err := apiserver.Convert_v1_EncryptionConfiguration_To_apiserver_EncryptionConfiguration(file, &internal, nil)
	if err != nil {
		return err
	}
	return validation.ValidateEncryptionConfiguration(&internal, reloads).Filter(func(err error) bool {
		fault, _ := errors.AsType[*field.Error](err)
		if _, hasKeys := fault.BadValue.(apiserverapi.ProviderConfiguration); hasKeys {
			fault.BadValue = field.OmitValueType{}
		}
		return fault.Type == field.ErrorTypeRequired && strings.HasSuffix(fault.Field, ".secret")
	}).ToAggregate()
}

func load(ctx context.Context, path string) (*encryptionconfig.EncryptionConfiguration, error) {
	loaded, err := encryptionconfig.LoadEncryptionConfig(ctx, path, reloads, "keyspace-gateway")
	if err == nil {
		go keepChecking(ctx, loaded.HealthChecks[0])
	}
	return loaded, err
}

// keepChecking does for the gateway what callers of /readyz do for an apiserver: it has the library ask for the key ID every 20 s, and not only each minute.
func keepChecking(ctx context.Context, plugins healthz.HealthChecker) {
	for pause.For(ctx, time.Second) {
		_ = plugins.Check(new(http.Request).WithContext(ctx)) // a plugin's failure counts once its seed has expired, which kmsKeys finds
	}
}

// writingProvider goes by the first entry that covers a resource. It returns nil unless that entry's first provider encrypts.
func writingProvider(file *apiserver.EncryptionConfiguration, resource schema.GroupResource) *apiserver.ProviderConfiguration {
	for _, entry := range file.Resources {
		for _, name := range entry.Resources {
			named := schema.ParseGroupResource(name)
			switch {
			case named != resource && (named.Resource != "*" || named.Group != "*" && named.Group != resource.Group):
			case len(entry.Providers) == 0:
				return new(apiserver.ProviderConfiguration) // which the library will refuse
			case entry.Providers[0].Identity != nil:
				return nil
			default:
				return &entry.Providers[0]
			}
		}
	}
	return nil
}

// sourceOf takes a provider that the library has accepted.
func sourceOf(ctx context.Context, provider *apiserver.ProviderConfiguration, library value.Transformer) keySource {
	switch {
	case provider.AESGCM != nil:
		return staticSource("aesgcm", provider.AESGCM.Keys[0], library)
	case provider.AESCBC != nil:
		return staticSource("aescbc", provider.AESCBC.Keys[0], library)
	case provider.Secretbox != nil:
		return staticSource("secretbox", provider.Secretbox.Keys[0], library)
	default:
		return kmsSource(ctx, provider.KMS, library)
	}
}

func staticSource(cipher string, first apiserver.Key, library value.Transformer) keySource {
	prefix := encryptedPrefix + cipher + ":v1:" + first.Name + ":"
	key := &Key{id: sha256.Sum256([]byte(prefix + first.Secret)), prefix: []byte(prefix), library: library}
	return func() (*Key, error) { return key, nil }
}
