package replica

import (
	"errors"
	"testing"

	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/trust"
)

func TestARefusedRouterIsMadeKnown(t *testing.T) {
	for claim, refusal := range map[string]error{"\xff": nil, "": errors.New("its machine was removed")} {
		var heard, released string
		c := &core{opening: opening{process: &process{Options: Options{AdmitCaller: func(name, _ string, _ func()) (func(), error) {
			heard = name
			return func() { released = name }, nil
		}}}}}
		_, _, err := c.admitCaller(link.Hello{FromAddress: "old", Claim: claim}, trust.Dialer{Refusal: refusal}, func() {})
		if err == nil || heard != "old" || released != "old" {
			t.Errorf("with the claim %q it gave %v, heard %q and released %q", claim, err, heard, released)
		}
	}
}
