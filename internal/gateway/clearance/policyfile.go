package clearance

import (
	"fmt"
	"time"

	auditapi "k8s.io/apiserver/pkg/apis/audit"
	"k8s.io/apiserver/pkg/audit"
	"k8s.io/apiserver/pkg/audit/policy"
	"k8s.io/apiserver/pkg/authentication/user"
)

// None stands for a file that the apiservers do not have.
const None = "none"

// rules are one reading of the gateway's copy of the audit policy.
type rules struct {
	at    time.Time
	err   error
	audit audit.PolicyRuleEvaluator // nil if nothing is logged
}

func readRules(path string) *rules {
	r := &rules{at: time.Now()}
	if path != None {
		loaded, err := policy.LoadPolicyFromFile(path)
		if err != nil {
			return &rules{err: fmt.Errorf("--audit-policy-file: %w", err)}
		}
		r.audit = policy.NewPolicyRuleEvaluator(loaded)
	}
	return r
}

func (r *rules) evidence() evidence { return evidence{r.at, r.err} }

// auditOf says what the policy logs of a request.
func (r *rules) auditOf(op Op, node user.Info, namespace, name string) audit.RequestAuditConfig {
	if r.audit == nil {
		return audit.RequestAuditConfig{Level: auditapi.LevelNone}
	}
	return r.audit.EvaluatePolicyRule(op.Attributes(node, namespace, name))
}

// levelAsARule is that of an op for the nodes and namespaces that the policy does not name.
func (r *rules) levelAsARule(op Op) auditapi.Level {
	node, namespace, name := op.example()
	return r.auditOf(op, node, namespace, name).Level
}
