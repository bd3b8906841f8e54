package clearance

import (
	"context"
	"slices"
	"strings"

	admissionregistration "k8s.io/api/admissionregistration/v1"
	core "k8s.io/api/core/v1"
	events "k8s.io/api/events/v1"
	rbac "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
)

// An object has the fields that matter of a namespace, a quota, a policy, a configuration of webhooks, a role or its binding.
type object struct {
	Metadata struct {
		Namespace, Name, ResourceVersion string
		Labels                           labels.Set
		DeletionTimestamp                *metav1.Time
	}
	Webhooks []struct {
		Rules             []admissionregistration.RuleWithOperations
		NamespaceSelector *metav1.LabelSelector
	}
	Spec struct {
		Hard             core.ResourceList
		MatchConstraints struct {
			ResourceRules     []admissionregistration.RuleWithOperations
			NamespaceSelector *metav1.LabelSelector
		}
	}
	Rules    []rbac.PolicyRule
	Subjects []rbac.Subject
	RoleRef  rbac.RoleRef
}

// admission knows the objects by which an apiserver's admission could refuse or change a write.
type admission struct {
	namespaces *mirror[labels.Set] // that are not being deleted
	quotas     *mirror[[]Resource] // that they count
	hooks      []*mirror[[]hook]
}

// A hook is a webhook or a policy that may match an op in some namespaces. Whatever else narrows
// it down, such as its conditions or a policy's bindings, is left for an apiserver to judge.
type hook struct {
	op         Op
	namespaces labels.Selector
}

const admissionAPI = "/apis/" + admissionregistration.GroupName + "/"

// hookResources are those of the admissionAPI that the gateway follows.
var hookResources = []string{"v1/mutatingwebhookconfigurations", "v1/validatingwebhookconfigurations", "v1/validatingadmissionpolicies", "v1/mutatingadmissionpolicies"}

// versionsOf returns the paths at which apiservers may serve a resource, given the one with v1. All have the same keys in the store.
func versionsOf(resource string) []string {
	if !optional(resource) {
		return []string{resource}
	}
	return []string{resource, strings.Replace(resource, "v1/", "v1beta1/", 1), strings.Replace(resource, "v1/", "v1alpha1/", 1)}
}

// optional reports whether apiservers may have a resource turned off.
func optional(resource string) bool { return strings.HasSuffix(resource, "/mutatingadmissionpolicies") }

func followAdmission(ctx context.Context, o Options) *admission {
	a := &admission{
		namespaces: startMirror(ctx, o, "/api/v1/namespaces", func(o *object) (labels.Set, bool) {
			named := labels.Set{core.LabelMetadataName: o.Metadata.Name} // which an apiserver adds as it reads, so old namespaces are stored without it
			return labels.Merge(o.Metadata.Labels, named), o.Metadata.DeletionTimestamp == nil
		}),
		quotas: startMirror(ctx, o, "/api/v1/resourcequotas", countedBy),
	}
	for _, resource := range hookResources {
		a.hooks = append(a.hooks, startMirror(ctx, o, admissionAPI+resource, hooksOf))
	}
	return a
}

func (a *admission) evidence(resource Resource) evidence {
	e := weakest(a.namespaces.evidence(resource), a.quotas.evidence(resource))
	for _, m := range a.hooks {
		e = weakest(e, m.evidence(resource))
	}
	return e
}

// ignores reports whether admission would pass a write without a look.
func (a *admission) ignores(op Op, namespace string) bool {
	labelled, active := a.namespaces.named(namespace)
	return active && a.ignoresIn(op, namespace, labelled)
}

// ignoresAsARule is ignores for the nodes' Leases, or for Events in a new namespace.
func (a *admission) ignoresAsARule(op Op) bool {
	_, namespace, _ := op.example()
	if op.Resource() == Leases {
		return a.ignores(op, namespace)
	}
	return a.ignoresIn(op, namespace, labels.Set{core.LabelMetadataName: namespace})
}

func (a *admission) ignoresIn(op Op, namespace string, labelled labels.Set) bool {
	if a.quotas.has(namespace, func(counted []Resource) bool { return slices.Contains(counted, op.Resource()) }) {
		return false
	}
	matches := func(h hook) bool { return h.op == op && h.namespaces.Matches(labelled) }
	for _, m := range a.hooks {
		if m.has("", func(hooks []hook) bool { return slices.ContainsFunc(hooks, matches) }) {
			return false
		}
	}
	return true
}

func countedBy(quota *object) (counted []Resource, matters bool) {
	for name := range quota.Spec.Hard {
		for _, resource := range []Resource{Events, Leases} {
			if withoutGroup, _, _ := strings.Cut(string(name), "."); withoutGroup == "count/"+string(resource) {
				counted = append(counted, resource)
			}
		}
	}
	return counted, len(counted) > 0
}

func hooksOf(o *object) (hooks []hook, matters bool) {
	add := func(rules []admissionregistration.RuleWithOperations, namespaces *metav1.LabelSelector) {
		selector, err := metav1.LabelSelectorAsSelector(namespaces)
		if err != nil || namespaces == nil {
			selector = labels.Everything()
		}
		for op := range opCount {
			if slices.ContainsFunc(rules, op.fallsUnder) {
				hooks = append(hooks, hook{op, selector})
			}
		}
	}
	for _, webhook := range o.Webhooks {
		add(webhook.Rules, webhook.NamespaceSelector)
	}
	add(o.Spec.MatchConstraints.ResourceRules, o.Spec.MatchConstraints.NamespaceSelector)
	return hooks, len(hooks) > 0
}

// fallsUnder takes a rule for any version, or for Events' other group, to match, as it does under the default matchPolicy.
func (o Op) fallsUnder(rule admissionregistration.RuleWithOperations) bool {
	resource := o.Resource().WithGroup()
	return covers(rule.Operations, ops[o].operation) &&
		(covers(rule.APIGroups, resource.Group) || o.Resource() == Events && covers(rule.APIGroups, events.GroupName)) &&
		slices.ContainsFunc(rule.Resources, func(named string) bool {
			name, subresource, _ := strings.Cut(named, "/")
			return (name == "*" || name == resource.Resource) && (subresource == "*" || subresource == "")
		})
}

func covers[S ~string](list []S, wanted S) bool {
	return slices.Contains(list, wanted) || slices.Contains(list, "*")
}
