package clearance

import (
	"context"
	"errors"
	"slices"

	rbac "k8s.io/api/rbac/v1"
	"k8s.io/apiserver/pkg/authentication/user"
)

var errRevoked = errors.New("no ClusterRoleBinding lets every node make them")

// roles knows which ops the ClusterRoles grant to every node. So a role's revocation needs no apiserver to report it.
type roles struct {
	granted *mirror[[]Op]   // by each ClusterRole
	bound   *mirror[string] // the ClusterRoles that every node has, by their bindings
}

func followRoles(ctx context.Context, o Options) *roles {
	const api = "/apis/" + rbac.GroupName + "/v1/"
	return &roles{startMirror(ctx, o, api+"clusterroles", grantedBy), startMirror(ctx, o, api+"clusterrolebindings", roleOfEveryNode)}
}

func (r *roles) evidence(op Op) evidence {
	current := weakest(r.granted.evidence(op.Resource()), r.bound.evidence(op.Resource()))
	grants := func(role string) bool {
		granted, _ := r.granted.named(role)
		return slices.Contains(granted, op)
	}
	if current.fault() == nil && !r.bound.has("", grants) {
		return evidence{err: errRevoked}
	}
	return current
}

func grantedBy(role *object) (granted []Op, matters bool) {
	for op := range opCount {
		grants := func(rule rbac.PolicyRule) bool {
			return covers(rule.Verbs, ops[op].verb) && covers(rule.APIGroups, op.API().Group) && covers(rule.Resources, op.API().Resource) && len(rule.ResourceNames) == 0
		}
		if slices.ContainsFunc(role.Rules, grants) {
			granted = append(granted, op)
		}
	}
	return granted, len(granted) > 0
}

func roleOfEveryNode(binding *object) (role string, matters bool) {
	return binding.RoleRef.Name, slices.ContainsFunc(binding.Subjects, func(s rbac.Subject) bool {
		return s.Kind == rbac.GroupKind && (s.Name == user.NodesGroup || s.Name == user.AllAuthenticated)
	})
}
