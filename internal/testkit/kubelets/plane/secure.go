package plane

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"slices"

	"example.com/keyspace.git/internal/testkit/mockkms"
)

// The values of Options' Audit and Encrypt, beside "".
var (
	AuditLevels         = []string{"Metadata", "Request", "RequestResponse"}
	EncryptionProviders = []string{"aescbc", "aesgcm", "secretbox", "kms"}
)

// secure writes the files by which the apiservers and the gateways audit and encrypt, and starts any KMS plugin.
func (p *Plane) secure() error {
	return errors.Join(p.writeAuditPolicy(p.options.Audit), p.writeEncryption(p.options.Encrypt))
}

// writeAuditPolicy logs both stages of every request of the nodes.
func (p *Plane) writeAuditPolicy(level string) error {
	if level == "" {
		return nil
	}
	if !slices.Contains(AuditLevels, level) {
		return fmt.Errorf("the level of audit %q is not one of %v", level, AuditLevels)
	}
	const form = `{"apiVersion": "audit.k8s.io/v1", "kind": "Policy", "rules": [{"level": %q, "userGroups": ["system:nodes"]}]}`
	p.auditPolicy = p.path("audit-policy.json")
	return os.WriteFile(p.auditPolicy, fmt.Appendf(nil, form, level), 0o600)
}

func (p *Plane) writeEncryption(name string) (err error) {
	if name == "" {
		return nil
	}
	if !slices.Contains(EncryptionProviders, name) {
		return fmt.Errorf("the provider of encryption %q is not one of %v", name, EncryptionProviders)
	}
	const keyBytes = 32
	secret := make([]byte, keyBytes)
	_, _ = rand.Read(secret) // which never fails
	provider := fmt.Sprintf(`{"keys": [{"name": "drill", "secret": %q}]}`, base64.StdEncoding.EncodeToString(secret))
	if name == "kms" {
		provider = fmt.Sprintf(`{"apiVersion": "v2", "name": "drill", "endpoint": %q}`, "unix://"+p.path("kms.sock"))
		p.kms, err = mockkms.Serve(p.path("kms.sock"))
	}
	const form = `{"apiVersion": "apiserver.config.k8s.io/v1", "kind": "EncryptionConfiguration",
 "resources": [{"resources": ["events", "leases.coordination.k8s.io"], "providers": [{%q: %s}]}]}`
	p.encryption = p.path("encryption.json")
	return errors.Join(err, os.WriteFile(p.encryption, fmt.Appendf(nil, form, name, provider), 0o600))
}

// secureFlags are the same for an apiserver and for a gateway. Each keeps its last two files of audit records.
func (k *Kit) secureFlags(at Address) (flags []string) {
	if k.auditPolicy != "" {
		flags = append(flags, "--audit-policy-file="+k.auditPolicy, "--audit-log-maxsize=100", "--audit-log-maxbackup=1",
			"--audit-log-path="+k.path(fmt.Sprint("audit-", at.Port, ".jsonl")))
	}
	if k.encryption != "" {
		flags = append(flags, "--encryption-provider-config="+k.encryption)
	}
	return flags
}
