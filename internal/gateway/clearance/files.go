package clearance

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/yaml"
	apiserver "k8s.io/apiserver/pkg/apis/apiserver/v1"
	auditapi "k8s.io/apiserver/pkg/apis/audit"
	"k8s.io/apiserver/pkg/audit"
	"k8s.io/apiserver/pkg/audit/policy"
	"k8s.io/apiserver/pkg/authentication/user"
	"k8s.io/apiserver/pkg/authorization/authorizer"
)

// None stands for a file that the apiservers do not have.
const None = "none"

// Files names copies of the apiservers' own, or None.
type Files struct{ AuditPolicy, Encryption string }

// rules are one reading of the Files.
type rules struct {
	at         time.Time
	err        error
	audit      audit.PolicyRuleEvaluator // nil if nothing is logged
	encryption apiserver.EncryptionConfiguration
}

func (f Files) read() *rules {
	r := &rules{at: time.Now()}
	if f.AuditPolicy != None {
		loaded, err := policy.LoadPolicyFromFile(f.AuditPolicy)
		if err != nil {
			return &rules{err: fmt.Errorf("--audit-policy-file: %w", err)}
		}
		r.audit = policy.NewPolicyRuleEvaluator(loaded)
	}
	if f.Encryption != None {
		text, err := os.ReadFile(f.Encryption)
		// The parser's own error could quote a key.
		if err == nil && (yaml.UnmarshalStrict(text, &r.encryption) != nil || len(r.encryption.Resources) == 0) {
			err = errors.New(f.Encryption + " is not an EncryptionConfiguration")
		}
		if err != nil {
			return &rules{err: fmt.Errorf("--encryption-provider-config: %w", err)}
		}
	}
	return r
}

func (r *rules) evidence(op Op) evidence {
	if r.encrypts(op.Resource().withGroup()) {
		return evidence{err: ObjectionError("--encryption-provider-config has them encrypted")}
	}
	return evidence{r.at, r.err}
}

// encrypts goes by the first entry that covers a resource, whose first provider is the one that writes.
func (r *rules) encrypts(resource schema.GroupResource) bool {
	for _, entry := range r.encryption.Resources {
		for _, name := range entry.Resources {
			if named := schema.ParseGroupResource(name); named == resource || named.Resource == "*" && (named.Group == "*" || named.Group == resource.Group) {
				return len(entry.Providers) == 0 || entry.Providers[0].Identity == nil
			}
		}
	}
	return false
}

func (r *rules) audits(op Op, node user.Info, namespace, name string) bool {
	if r.audit == nil {
		return r.err != nil
	}
	resource := op.API()
	return r.audit.EvaluatePolicyRule(authorizer.AttributesRecord{
		User: &user.DefaultInfo{Name: node.GetName(), Groups: append(slices.Clip(node.GetGroups()), user.AllAuthenticated)},
		Verb: ops[op].verb, ResourceRequest: true, APIGroup: resource.Group, APIVersion: "v1", Resource: resource.Resource, Namespace: namespace, Name: name,
	}).Level != auditapi.LevelNone
}

// auditsAsARule reports whether an op is logged for the nodes and namespaces that the policy does not name.
func (r *rules) auditsAsARule(op Op) bool {
	node, namespace, name := op.example()
	return r.audits(op, node, namespace, name)
}
