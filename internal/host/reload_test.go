package host

import (
	"log/slog"
	"testing"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/topology"
)

func TestAnEditLiftsOnlyItsOwnFilesDenials(t *testing.T) {
	applied, err := topology.Parse([]byte("admission: {rules: [{prefix: /secret/, deny: true}]}"))
	if err != nil {
		t.Fatal(err)
	}
	l := &Local{log: slog.New(slog.DiscardHandler), cancel: func() {}, site: site{dir: dir(t.TempDir()), cluster: applied}}
	var none access.Config
	if err := l.takeAdmissionRules(none, none); err == nil || l.cluster != applied {
		t.Errorf("a file that never had the rule left %v, and the error %v", l.cluster.Admission, err)
	}
	if err := l.takeAdmissionRules(applied.Admission, none); err != nil || len(l.cluster.Admission.Rules) > 0 {
		t.Errorf("deleting the rule left %v, and the error %v", l.cluster.Admission, err)
	}
}
