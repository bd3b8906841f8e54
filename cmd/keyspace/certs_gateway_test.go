package main

import (
	"io"
	"os"
	"strings"
	"testing"
)

func TestGatewayCertsNeedTheClustersAuthorityAndKeepTheFrontProxys(t *testing.T) {
	pki := t.TempDir()
	args := []string{"certs", "gateway", "--pki", pki, "--out", t.TempDir(), "--host", "nodes.example"}
	cmd := rootCommand()
	cmd.SetOut(io.Discard)
	cmd.SetArgs(args)
	err := cmd.Execute()
	if made, _ := os.ReadDir(pki); err == nil || len(made) > 0 {
		t.Fatalf("with no authority it made %v, and returned %v", made, err)
	}
	succeed(t, "certs", "--out", pki)
	if first, second := succeed(t, args...), succeed(t, args...); !strings.Contains(first, "made") || strings.Contains(second, "made") {
		t.Fatalf("two runs printed:\n%s%s", first, second)
	}
}
