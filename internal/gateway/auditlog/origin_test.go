package auditlog

import (
	"strings"
	"testing"
)

func TestARecordHasTheAddressesInTheOrderOfTheWay(t *testing.T) {
	for want, origin := range map[string]Origin{
		"192.0.2.3":                     {IP: "192.0.2.3"},
		"192.0.2.2 192.0.2.3":           {IP: "192.0.2.3", Behind: "192.0.2.2"},
		"192.0.2.1 192.0.2.2 192.0.2.3": {IP: "192.0.2.3", Behind: "192.0.2.2", ForwardedFor: "192.0.2.1"},
	} {
		if got := strings.Join(origin.sourceIPs(), " "); got != want {
			t.Errorf("%+v gives %q", origin, got)
		}
	}
}
