package encryption

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/server/options/encryptionconfig"
	"k8s.io/apiserver/pkg/storage/value"
	"k8s.io/apiserver/pkg/storage/value/encrypt/envelope/kmsv2"

	"example.com/keyspace.git/internal/testkit/mockkms"
)

const (
	storeKey = "/registry/events/shop/web"
	secretA  = "MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="
	secretB  = "ZmVkY2JhOTg3NjU0MzIxMGZlZGNiYTk4NzY1NDMyMTA="
)

var (
	events = schema.GroupResource{Resource: "events"}
	plain  = []byte("k8s\x00" + strings.Repeat("an Event ", 70))
)

// A rig is a file, a KMS plugin, and a Keyring that follows them.
type rig struct {
	t      testing.TB
	path   string
	kms    string // the plugin, as a provider
	plugin *mockkms.Plugin
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newRig(t testing.TB) *rig {
	dir := must(os.MkdirTemp("", "kms")) //nolint:usetesting // a socket's path must be short
	socket := filepath.Join(dir, "socket")
	r := &rig{t: t, path: filepath.Join(dir, "file"), plugin: must(mockkms.Serve(socket))}
	r.kms = fmt.Sprintf("{kms: {apiVersion: v2, name: %s, endpoint: 'unix://%s'}}", filepath.Base(dir), socket)
	t.Cleanup(func() {
		r.plugin.Close()
		_ = os.RemoveAll(dir) // it is temporary anyway
	})
	return r
}

func static(cipher string, namesAndSecrets ...string) string {
	var keys []string
	for i := 0; i < len(namesAndSecrets); i += 2 {
		keys = append(keys, fmt.Sprintf("{name: %s, secret: '%s'}", namesAndSecrets[i], namesAndSecrets[i+1]))
	}
	return fmt.Sprintf("{%s: {keys: [%s]}}", cipher, strings.Join(keys, ", "))
}

func (r *rig) write(text string) {
	if errors.Join(os.WriteFile(r.path+".next", []byte(text), 0o600), os.Rename(r.path+".next", r.path)) != nil {
		r.t.Fatal("the file was not written")
	}
}

func (r *rig) configure(resource string, providers ...string) {
	const form = "---\n{apiVersion: apiserver.config.k8s.io/v1, kind: EncryptionConfiguration, resources: [{resources: ['%s'], providers: [%s]}]}"
	r.write(fmt.Sprintf(form, resource, strings.Join(providers, ", ")))
}

// open returns a Keyring that moves only when the test says so.
func (r *rig) open() *Keyring {
	keys := &Keyring{path: r.path, resources: []schema.GroupResource{events}}
	r.advance(keys)
	return keys
}

func (r *rig) advance(keys *Keyring) {
	err := keys.reload(r.t.Context())
	if err != nil {
		r.t.Fatal(err)
	}
	keys.publish()
}

// apiserver returns the transformer that an apiserver with the present file has.
func (r *rig) apiserver() value.Transformer {
	loaded := must(encryptionconfig.LoadEncryptionConfig(r.t.Context(), r.path, false, "apiserver"))
	return encryptionconfig.StaticTransformers(loaded.Transformers).TransformerForResource(events)
}

func (r *rig) storedBy(apiserver value.Transformer) []byte {
	return must(apiserver.TransformToStorage(r.t.Context(), plain, value.DefaultContext(storeKey)))
}

func TestTheGatewayAndAnAPIServerReadEachOthersValues(t *testing.T) {
	r := newRig(t)
	providers := []string{r.kms, static("aesgcm", "a", secretA), static("aescbc", "a", secretA), static("secretbox", "a", secretA), "{identity: {}}"}
	var byOthers [][]byte
	for _, provider := range providers {
		r.configure("events", provider)
		byOthers = append(byOthers, r.storedBy(r.apiserver()))
	}
	for first := range len(providers) - 1 {
		r.configure("*.*", append(providers[first:len(providers):len(providers)], providers[:first]...)...)
		key := must(r.open().Key(events))
		ours := must(key.Encrypt(storeKey, plain))
		read, stale, err := r.apiserver().TransformFromStorage(t.Context(), ours, value.DefaultContext(storeKey))
		if err != nil || stale || !bytes.Equal(read, plain) || bytes.Contains(ours, []byte("an Event")) {
			t.Errorf("%s: an apiserver read %q, stale: %t, %v", providers[first], read, stale, err)
		}
		for i, theirs := range byOthers {
			read, err := key.Decrypt(t.Context(), storeKey, theirs)
			if err != nil || !bytes.Equal(read, plain) || key.Matches(theirs) != (i == first) {
				t.Errorf("%s read %q of %s, which matches: %t, %v", providers[first], read, providers[i], key.Matches(theirs), err)
			}
		}
	}
}

func TestAKeysIDChangesOnlyWithTheSecretThatWrites(t *testing.T) {
	r := newRig(t)
	r.configure("events", static("aescbc", "a", secretA))
	keys := r.open()
	for _, c := range []struct {
		provider string
		changes  bool
	}{
		{static("aescbc", "a", secretA, "b", secretB), false},
		{static("aescbc", "b", secretB, "a", secretA), true},
		{static("aescbc", "b", secretB), false},
		{static("aescbc", "b", secretA), true},
		{static("aesgcm", "b", secretA), true},
		{"{identity: {}}", true},
	} {
		before := must(keys.Key(events)).ID()
		r.configure("events", c.provider)
		r.advance(keys)
		if (must(keys.Key(events)).ID() != before) != c.changes {
			t.Errorf("%s: the ID should change: %t", c.provider, c.changes)
		}
	}
}

func TestAnUnusableFileShowsNoSecretAndLeavesTheLastKey(t *testing.T) {
	r := newRig(t)
	r.configure("events", static("aescbc", "a", secretA))
	keys, good := r.open(), string(must(os.ReadFile(r.path)))
	key := must(keys.Key(events))
	for _, text := range []string{"", good[:len(good)-9], strings.Replace(good, "kind: EncryptionConfiguration,", "", 1), strings.Replace(good, "secret:", "secrets:", 1),
		strings.Replace(good, "providers: [", "providers: [{Identity: {}}, ", 1),
		strings.NewReplacer("providers: [", "providers: [{identity: {}}, ", "k8s.io/v1", "k8s.io/v2").Replace(good),
	} {
		r.write(text)
		_, openErr := Open(t.Context(), r.path, []schema.GroupResource{events}, slog.Default())
		err := keys.reload(t.Context())
		keys.publish()
		if openErr == nil || err == nil || strings.Contains(err.Error(), secretA) || must(keys.Key(events)) != key {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestAFileThatTheLibraryRefusesLeavesTheLastKey(t *testing.T) {
	const short = "c2hvcnQgc2VjcmV0"
	r := newRig(t)
	for _, good := range []string{static("aescbc", "a", secretA), "{identity: {}}"} {
		r.configure("events", good)
		keys := r.open()
		before := must(keys.Key(events))
		r.configure("events", static("aescbc", "a", secretA, "b", short))
		err := keys.reload(t.Context())
		keys.publish()
		if key, keyErr := keys.Key(events); err == nil || strings.Contains(err.Error(), short) || keyErr != nil || key != before {
			t.Errorf("after %s the reload gave %v, and the key %v", good, err, keyErr)
		}
	}
}

func TestASlipThatHidesTheResourceLeavesTheLastKey(t *testing.T) {
	r, good := newRig(t), static("aescbc", "a", secretA)
	for _, c := range []struct {
		resource  string
		providers []string
		taken     bool
	}{
		{"Events", []string{good}, false},
		{"events", []string{"{identity: {}}", static("aescbc", "a", secretA[4:])}, false},
		{"events", []string{"{identity: {}, " + good[1:]}, false},
		{"events", []string{"{identity: {}}", static("aescbc", "a", "")}, true},
		{"secrets", []string{static("aescbc", "a", "")}, true},
	} {
		r.configure("events", good)
		keys := r.open()
		r.configure(c.resource, c.providers...)
		err := keys.reload(t.Context())
		keys.publish()
		if key := must(keys.Key(events)); (err == nil) != c.taken || (key == nil) != c.taken || strings.Contains(fmt.Sprint(err), secretA[4:]) {
			t.Errorf("%+v gave %v, and the key %v", c, err, key)
		}
	}
}

func TestBlankKeysMatterOnlyIfTheResourceIsEncrypted(t *testing.T) {
	r := newRig(t)
	for resource, usable := range map[string]bool{"secrets": true, "*.apps": true, "events": false, "*.": false} {
		r.configure(resource, static("aescbc", "a", ""))
		key, err := r.open().Key(events)
		if key != nil || (err == nil) != usable {
			t.Errorf("%s: %v, %v", resource, key, err)
		}
	}
}

func TestAKMSOutageIsAsAtAnAPIServer(t *testing.T) {
	r := newRig(t)
	r.configure("events", r.kms)
	keys, known, unknown := r.open(), r.storedBy(r.apiserver()), r.storedBy(r.apiserver())
	key, asked := must(keys.Key(events)), r.plugin.Decrypts.Load()
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for range 100 {
				must(key.Decrypt(t.Context(), storeKey, known))
			}
		})
	}
	readers.Wait()
	if n := r.plugin.Decrypts.Load() - asked; n > 8 {
		t.Errorf("the plugin was asked for one seed %d times", n)
	}

	r.plugin.Down.Store(true)
	r.advance(keys)
	must(key.Decrypt(t.Context(), storeKey, known))
	must(key.Decrypt(t.Context(), storeKey, must(key.Encrypt(storeKey, plain))))
	_, err := key.Decrypt(t.Context(), storeKey, unknown)
	if !errors.Is(err, ErrPlugin) || must(keys.Key(events)) != key {
		t.Errorf("early in the outage, an unknown seed gave %v, or the key has changed", err)
	}

	defer kmsv2.SetNowFuncForTests(filepath.Base(filepath.Dir(r.path)), func() time.Time { return time.Now().Add(3*time.Minute + time.Second) })()
	r.advance(keys)
	_, err = keys.Key(events)
	if !errors.Is(err, errNoSeed) {
		t.Errorf("after three minutes: %v", err)
	}
}

// BenchmarkKMS writes each value under a new key of the store's, as creates do.
func BenchmarkKMS(b *testing.B) {
	r := newRig(b)
	r.configure("events", r.kms)
	key, library := must(r.open().Key(events)), r.apiserver()
	for name, encrypt := range map[string]func(string) ([]byte, error){
		"a Key": func(at string) ([]byte, error) { return key.Encrypt(at, plain) },
		"the library's transformer": func(at string) ([]byte, error) {
			return library.TransformToStorage(context.Background(), plain, value.DefaultContext(at))
		},
	} {
		b.Run(name, func(b *testing.B) {
			before := liveBytes()
			for i := 0; b.Loop(); i++ {
				must(encrypt(fmt.Sprint(storeKey, i)))
			}
			b.ReportMetric((liveBytes()-before)/float64(b.N), "kept-B/op")
		})
	}
}

func liveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
