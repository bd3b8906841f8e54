package migrate

import (
	"context"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/wire/trust"
)

func TestEveryEndpointCountsForTLS(t *testing.T) {
	const plain, secure = "http://127.0.0.1:1", "https://127.0.0.1:1"
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // the refusal comes before any call
	for _, etcds := range []Etcds{
		{Endpoints: []string{plain}, Overrides: map[string][]string{"/registry/secrets/": {secure}}},
		{Endpoints: []string{secure}, Overrides: map[string][]string{"/registry/secrets/": {plain}}},
		{Endpoints: []string{secure, plain}},
	} {
		for _, err := range []error{Import(ctx, Options{Etcds: etcds}), Export(ctx, Options{Etcds: etcds, Trust: new(trust.Store)})} {
			if err == nil || !strings.Contains(err.Error(), "--insecure") {
				t.Errorf("%+v: got %v", etcds, err)
			}
		}
	}
}
