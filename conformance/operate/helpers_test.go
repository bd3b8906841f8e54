package operate

import (
	"context"
	"os"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	t.Cleanup(cancel)
	return ctx
}

func put(t *testing.T, client *clientv3.Client, key, value string) {
	t.Helper()
	_, err := client.Put(patient(t), key, value)
	check(t, err)
}

func expect(t *testing.T, client *clientv3.Client, key, value string) {
	t.Helper()
	got, err := client.Get(patient(t), key)
	check(t, err)
	if len(got.Kvs) != 1 || string(got.Kvs[0].Value) != value {
		t.Fatalf("%s is %v, want %q", key, got.Kvs, value)
	}
}

func run(t *testing.T, c *harness.Cluster, args ...string) string {
	t.Helper()
	out, err := c.Run(args...)
	if err != nil {
		t.Fatalf("keyspace %v: %v\n%s", args, err, out)
	}
	return out
}

func refused(t *testing.T, c *harness.Cluster, words string, args ...string) {
	t.Helper()
	if out, err := c.Run(args...); err == nil || !strings.Contains(out, words) {
		t.Fatalf("keyspace %v gave %v, and should fail with %q:\n%s", args, err, words, out)
	}
}

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(name)
	check(t, err)
	return string(text)
}

func write(t *testing.T, name, text string) {
	t.Helper()
	check(t, os.WriteFile(name, []byte(text), 0o600))
}

// copyOf returns a copy of a directory, such as a backup in which a restore would leave its mark.
func copyOf(t *testing.T, dir string) string {
	t.Helper()
	copied := t.TempDir()
	check(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}
