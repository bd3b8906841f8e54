package kubernetes

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apiserver/pkg/server/options/encryptionconfig"
	"k8s.io/apiserver/pkg/storage/value"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/mockkms"
)

// A secureTest has Events under a KMS, and all else under a static key. The gateway has a plugin and files of its own.
type secureTest struct {
	*directTest
	dir                    string
	theirPlugin, ourPlugin *mockkms.Plugin
}

// Two static keys, and one that has the name of the second.
const (
	oldKey   = "{name: old, secret: MDEyMzQ1Njc4OWFiY2RlZg==}"
	newKey   = "{name: new, secret: ZmVkY2JhOTg3NjU0MzIxMA==}"
	wrongKey = "{name: new, secret: MDAwMDAwMDAwMDAwMDAwMA==}"
)

func TestDirectIsAuditedAndEncrypted(t *testing.T) {
	s := startSecureTest(t)
	t.Run("AKMSOutage", s.aKMSOutage)
	t.Run("SameAsAnAPIServer", s.sameAsAnAPIServer)
	t.Run("ListsOfOneObjectsEvents", s.listsOfOneObjectsEvents)
	t.Run("RecordsOfATokensUser", s.recordsOfATokensUser)
	t.Run("AWriteThatIsBegunAndDeclined", s.aWriteThatIsBegunAndDeclined)
	t.Run("AFullLog", s.aFullLog)
	t.Run("ASeedThatTheAPIServersCannotDecrypt", s.aSeedThatTheAPIServersCannotDecrypt)
	t.Run("RenewalsNeedNoAPIServer", s.renewalsNeedNoAPIServer)
	t.Run("ARotationOfKeys", s.aRotationOfKeys)
}

func startSecureTest(t *testing.T) *secureTest {
	needKubectl(t)
	t.Parallel()
	store := harness.Start(t, harness.Options{})
	dir, err := os.MkdirTemp("", "kms") //nolint:usetesting // a socket's path must be short
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	s := &secureTest{dir: dir}
	s.theirPlugin, s.ourPlugin = s.servePlugin(t, "theirs"), s.servePlugin(t, "ours")
	policy, logs := filepath.Join(dir, "policy.yaml"), auditLogs{filepath.Join(dir, "theirs.log"), filepath.Join(dir, "ours.log")}
	must(t, os.WriteFile(policy, []byte("---\n"+logsNodes), 0o600))
	theirs, ours := s.configure(t, "theirs", oldKey), s.configure(t, "ours", oldKey)
	s.directTest = startDirectTestWith(t, store,
		[]string{"--audit-policy-file=" + policy, "--audit-log-path=" + logs[0], "--encryption-provider-config=" + theirs},
		[]string{"--audit-policy-file=" + policy, "--audit-log-path=" + logs[1], "--encryption-provider-config=" + ours})
	s.auditLogs = logs

	loaded, err := encryptionconfig.LoadEncryptionConfig(t.Context(), theirs, false, "test")
	must(t, err)
	s.decrypt = func(t *testing.T, key, stored []byte) []byte {
		resource := schema.GroupResource{Resource: strings.Split(string(key), "/")[2]}
		plain, stale, err := encryptionconfig.StaticTransformers(loaded.Transformers).TransformerForResource(resource).TransformFromStorage(t.Context(), stored, value.DefaultContext(key))
		if err != nil || stale {
			t.Fatalf("%s is not under the present key: %v", key, err)
		}
		return plain
	}
	return s
}

func (s *secureTest) servePlugin(t *testing.T, whose string) *mockkms.Plugin {
	plugin, err := mockkms.Serve(filepath.Join(s.dir, whose+".sock"))
	must(t, err)
	t.Cleanup(plugin.Close)
	return plugin
}

// configure writes the apiservers' EncryptionConfiguration or the gateway's.
func (s *secureTest) configure(t *testing.T, whose string, keys ...string) (path string) {
	path = filepath.Join(s.dir, whose+".yaml")
	text := fmt.Sprintf(`---
{apiVersion: apiserver.config.k8s.io/v1, kind: EncryptionConfiguration, resources: [
  {resources: [events], providers: [{kms: {apiVersion: v2, name: mock, endpoint: 'unix://%s'}}]},
  {resources: ['*.*'], providers: [{aescbc: {keys: [%s]}}]}]}`, filepath.Join(s.dir, whose+".sock"), strings.Join(keys, ", "))
	must(t, os.WriteFile(path+".next", []byte(text), 0o600))
	must(t, os.Rename(path+".next", path))
	return path
}

// checkDirectWrites has the gateway write, and looks for the keys' names in the store. Each apiserver must then read that Event, and list all Leases.
func (s *secureTest) checkDirectWrites(t *testing.T, kmsKeyID, keyName string) {
	t.Helper()
	s.awaitWays(t, "direct", "direct")
	event := fmt.Sprint("event-", s.names.Load())
	for key, mark := range map[string]string{
		"/registry/events/" + shop + "/" + event: "\x12" + string(rune(len(kmsKeyID))) + kmsKeyID,
		leaseKey(directNode):                     "k8s:enc:aescbc:v1:" + keyName + ":",
	} {
		stored, err := s.store.Client("").Get(t.Context(), key)
		must(t, err)
		if value := stored.Kvs[0].Value; !bytes.Contains(value, []byte(mark)) || bytes.Contains(value, []byte(filepath.Base(key))) {
			t.Errorf("%s holds %q", key, value)
		}
	}
	for i := range s.plane.apiservers {
		admin := s.plane.client(i, adminToken)
		_, err := admin.CoreV1().Events(shop).Get(t.Context(), event, metav1.GetOptions{})
		must(t, err)
		_, err = admin.CoordinationV1().Leases("").List(t.Context(), metav1.ListOptions{})
		must(t, err)
	}
}

// aKMSOutage is shorter than the three minutes for which a seed lasts. It comes first, while only the gateway's trial can have shown the apiservers its seed.
func (s *secureTest) aKMSOutage(t *testing.T) {
	for _, plugin := range []*mockkms.Plugin{s.theirPlugin, s.ourPlugin} {
		plugin.Down.Store(true)
		defer plugin.Down.Store(false)
	}
	s.checkDirectWrites(t, "first", "old")
}

// aSeedThatTheAPIServersCannotDecrypt starts a gateway whose key ID is theirs, while their plugin decrypts nothing new.
func (s *secureTest) aSeedThatTheAPIServersCannotDecrypt(t *testing.T) {
	s.theirPlugin.CannotDecrypt.Store(true)
	defer s.theirPlugin.CannotDecrypt.Store(false)
	s.useNewGateway(t, "--audit-log-path=/dev/null")
	s.gateway.awaitLog(t, "could not read a value that the gateway had encrypted")
	s.awaitWays(t, "forwarded", "direct")
	if strings.Contains(s.gateway.log(t), `"writing directly" write="create events"`) {
		t.Error("it has written Events directly")
	}
}

// renewalsNeedNoAPIServer has an apiserver write last, so that the gateway must decrypt the Lease, and a new namespace.
func (s *secureTest) renewalsNeedNoAPIServer(t *testing.T) {
	s.awaitWays(t, "direct", "direct")
	admin := s.plane.client(0, adminToken)
	renewed, err := admin.CoordinationV1().Leases(s.lease.Namespace).Patch(t.Context(), directNode, types.MergePatchType, []byte(`{"metadata":{"labels":{"a":"b"}}}`), metav1.PatchOptions{})
	must(t, err)
	s.lease = renewed
	createNamespace(t, admin, "last-words")
	for _, apiserver := range s.plane.processes {
		must(t, apiserver.Signal(syscall.SIGSTOP))
		defer func() { must(t, apiserver.Signal(syscall.SIGCONT)) }()
	}
	eventually(t, patience, "a direct Event in the new namespace", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return s.way(t, "event", func() error { return s.createEvent(ctx, "last-words") }) == "direct"
	})
	eventually(t, patience, "the gateway to miss the apiservers", func() bool {
		return !regexp.MustCompile(`keyspace_gateway_apiserver_ready\{.*\} 1`).MatchString(page(s.gateway.metricsURL))
	})
	s.awaitWays(t, ".*", "direct")
}

// aRotationOfKeys has the gateway first ahead of the apiservers, and then behind them.
func (s *secureTest) aRotationOfKeys(t *testing.T) {
	const otherKey = ` leases" because=.*with another provider, key or KMS key ID`
	s.ourPlugin.Rotate("second")
	s.configure(t, "ours", newKey, oldKey)
	s.gateway.awaitLog(t, otherKey)
	s.gateway.awaitLog(t, strings.Replace(otherKey, "leases", "events", 1))
	s.awaitWays(t, "forwarded", "forwarded")
	s.configure(t, "ours", oldKey, newKey)
	s.awaitWays(t, "forwarded", "direct")

	s.theirPlugin.Rotate("second")
	s.configure(t, "theirs", newKey, oldKey)
	s.plane.restart(slices.Concat(s.flags, []string{"--authorization-mode=Node,RBAC"})...)
	s.awaitWays(t, "direct", "forwarded")
	s.configure(t, "ours", wrongKey, oldKey)
	s.gateway.awaitLog(t, "the same name as the gateway's, and another secret")
	s.awaitWays(t, "direct", "forwarded")
	s.configure(t, "ours", newKey, oldKey)
	s.checkDirectWrites(t, "second", "new")
	_, err := s.plane.client(0, adminToken).CoreV1().Events("").List(t.Context(), metav1.ListOptions{})
	must(t, err)
}
