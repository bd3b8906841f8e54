package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAGatewayTakesAClusterFileWithARuleOfTheLastRelease(t *testing.T) {
	flags := directFlags{config: filepath.Join(t.TempDir(), "cluster.yaml")}
	if err := os.WriteFile(flags.config, []byte("admission: {rules: [{prefix: '/vault/{prod}/', deny: true}]}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := flags.findStore(); err != nil {
		t.Error(err)
	}
}
