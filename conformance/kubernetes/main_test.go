package kubernetes

import (
	"testing"

	"example.com/keyspace.git/conformance/harness"
)

func TestMain(m *testing.M) {
	harness.ClusterCores = 2 // most have apiservers beside them
	m.Run()
}
