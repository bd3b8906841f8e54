package clearance

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	auditapi "k8s.io/apiserver/pkg/apis/audit"
)

// harmless admission plugins leave a node's Events and its own Lease alone, or act only on objects that admission.go follows.
var harmless = strings.Fields(`
	AlwaysAdmit AlwaysPullImages CertificateApproval CertificateSigning CertificateSubjectRestriction ClusterTrustBundleAttest
	DefaultIngressClass DefaultStorageClass DefaultTolerationSeconds DenyServiceExternalIPs ExtendedResourceToleration ImagePolicyWebhook
	JobValidation NodeDeclaredFeatureValidator PodGroupProtection PodGroupWorkloadExists PodResizeValidator
	LimitPodHardAntiAffinityTopology LimitRanger MutatingAdmissionPolicy MutatingAdmissionWebhook NamespaceAutoProvision NamespaceExists
	NamespaceLifecycle NodeRestriction PersistentVolumeClaimResize PodNodeSelector PodSecurity PodTolerationRestriction PodTopologyLabels Priority
	ResourceQuota RuntimeClass ServiceAccount StorageObjectInUseProtection TaintNodesByCondition ValidatingAdmissionPolicy ValidatingAdmissionWebhook`)

var (
	pluginSeries     = regexp.MustCompile(`^apiserver_admission_controller_admission_duration_seconds_count\{.*\bname="([^"]*)"`)
	authorizerSeries = regexp.MustCompile(`^apiserver_authorization_decisions_total\{.*\btype="([^"]*)"`)
	// A webhook that has no opinion, or whose conditions skip a request, counts no decision. It shows here.
	webhookSeries = regexp.MustCompile(`^apiserver_authorization_(webhook|match_condition)_\w+\{`)
	// Webhooks and policies that an apiserver reads from files are not in its API. They show here, from its start.
	manifestSeries = regexp.MustCompile(`^apiserver_manifest_admission_config_controller_`)
	// These change when an apiserver restarts, or loads other authorizers.
	loadSeries = regexp.MustCompile(`^(process_start_time_seconds |apiserver_authorization_config_controller_automatic_reload_last_timestamp_seconds\{.*\bstatus="success")`)
)

// Every apiserver has these series from its start. The others appear only once there is something to count, so their absence means nothing without these.
const (
	startSeries    = "process_start_time_seconds"
	auditedSeries  = "apiserver_audit_event_total"
	disabledSeries = "disabled_metrics_total"
)

var constantSeries = []string{startSeries, auditedSeries, disabledSeries}

// plugins are what an apiserver has passed requests through.
type plugins struct {
	admission, authorizers []string
	manifests              bool
	loaded                 string            // tells one loading of its settings from another
	constant               map[string]string // the values of the constantSeries
	auditing               bool              // it has a series that only an audit policy gives
	compared               bool              // its release is. Only inspector.check sets this
	tally
	err error
}

func readPlugins(ctx context.Context, server APIServer) plugins {
	found := readMetrics(ctx, server, "/metrics")
	if found.err != nil {
		return found
	}
	webhook, err := hasWebhook(ctx, server)
	if webhook {
		found.authorizers = append(found.authorizers, "Webhook")
		found.loaded += " with a webhook"
	}
	found.err = err
	return found
}

func readMetrics(ctx context.Context, server APIServer, path string) plugins {
	metrics, err := server.Open(ctx, path)
	if err != nil {
		return plugins{err: err}
	}
	defer metrics.Close()
	return pluginsIn(metrics)
}

// unchanged reports whether small requests can show that an apiserver is still the process whose plugins were read, and has no authorization webhook.
func unchanged(ctx context.Context, server APIServer, examined *plugins) (bool, error) {
	if slices.Contains(examined.authorizers, "Webhook") {
		return false, nil
	}
	few := readMetrics(ctx, server, "/metrics/slis")
	if few.err != nil && !withheld(few.err) {
		return false, few.err
	}
	webhook, err := hasWebhook(ctx, server)
	return !webhook && few.constant[startSeries] == examined.constant[startSeries], err
}

// pluginsIn reads an apiserver's metrics, which are the only place where it names them.
func pluginsIn(metrics io.Reader) (p plugins) {
	p.constant, p.audited = map[string]string{}, map[auditapi.Level]float64{}
	lines := bufio.NewScanner(metrics)
	for lines.Scan() {
		line := lines.Bytes()
		switch plugin, authorizer := pluginSeries.FindSubmatch(line), authorizerSeries.FindSubmatch(line); {
		case plugin != nil:
			p.admission = append(p.admission, string(plugin[1]))
		case authorizer != nil:
			p.authorizers = append(p.authorizers, string(authorizer[1]))
		case webhookSeries.Match(line):
			p.authorizers = append(p.authorizers, "Webhook")
		case manifestSeries.Match(line):
			p.manifests = true
		case loadSeries.Match(line):
			p.loaded += string(line)
		}
		p.add(line)
		name, value, _ := bytes.Cut(line, []byte(" "))
		if slices.Contains(constantSeries, string(name)) {
			p.constant[string(name)] = string(value)
		}
		p.auditing = p.auditing || bytes.HasPrefix(name, []byte("apiserver_audit_")) && string(value) != "0"
	}
	p.err = lines.Err()
	for _, name := range constantSeries {
		if p.err == nil && p.constant[name] == "" {
			p.err = fmt.Errorf("%w, since its metrics lack %s", errNoEvidence, name)
		}
	}
	return p
}

func (p plugins) check(op Op, nodeAuthorizerFirst bool) error {
	if p.err != nil {
		return p.err
	}
	if p.constant[disabledSeries] != "0" {
		return ObjectionError("its --disabled-metrics may hide what the gateway must know")
	}
	if len(p.admission) == 0 || len(p.authorizers) == 0 {
		return fmt.Errorf("%w, since its metrics do not name its authorizers and admission plugins", errNoEvidence)
	}
	if p.manifests {
		return ObjectionError("it reads webhooks or admission policies from files, which the gateway cannot see")
	}
	for _, name := range p.admission {
		if !slices.Contains(harmless, name) && (name != "EventRateLimit" || op.Resource() == Events) {
			return ObjectionError(fmt.Sprintf("it runs the admission plugin %q", name))
		}
	}
	if nodeAuthorizerFirst && op.OfKubelets() && slices.Contains(p.authorizers, "Node") {
		return nil // it grants the op, so no other is asked
	}
	for _, name := range p.authorizers {
		if !slices.Contains([]string{"Node", "RBAC", "ABAC", "AlwaysAllow"}, name) {
			return ObjectionError(fmt.Sprintf("its authorizer %q may refuse single nodes: if Node comes before that, give the gateway the same --authorization-mode", name))
		}
	}
	return nil
}
