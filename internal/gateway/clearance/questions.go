package clearance

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	admissionregistration "k8s.io/api/admissionregistration/v1"
	authorization "k8s.io/api/authorization/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
)

// NodePrefix comes before a node's name in its user's.
const NodePrefix = "system:node:"

func get(ctx context.Context, server APIServer, path string, answer any) error {
	return server.Ask(ctx, http.MethodGet, path, runtime.ContentTypeJSON, nil, answer)
}

func review(ctx context.Context, server APIServer, resource string, question, answer any) error {
	body, err := json.Marshal(question)
	if err != nil {
		return err
	}
	return server.Ask(ctx, http.MethodPost, "/apis/authorization.k8s.io/v1/"+resource, runtime.ContentTypeJSON, body, answer)
}

// checkPermission asks about a node and a namespace whose names nobody can have known. Authorizers other than webhooks
// only ever grant, so what they let this node do, they let every node do, in every namespace. One question thus stands for all the nodes'.
//
// RBAC names the binding by which it grants. The authorizers that go by an apiserver's own flags and files give no reason.
func checkPermission(ctx context.Context, server APIServer, op Op) (reason string, _ error) {
	node, namespace, name := op.example()
	asked := authorization.SubjectAccessReview{Spec: authorization.SubjectAccessReviewSpec{
		User: node.GetName(), Groups: node.GetGroups(), ResourceAttributes: &authorization.ResourceAttributes{
			Verb: ops[op].verb, Group: op.API().Group, Version: "v1", Resource: op.API().Resource, Namespace: namespace, Name: name,
		},
	}}
	err := review(ctx, server, "subjectaccessreviews", asked, &asked)
	if err == nil && !asked.Status.Allowed {
		return "", ObjectionError("it does not let every node " + op.String())
	}
	return asked.Status.Reason, err
}

// hasWebhook reports whether an apiserver may have an authorization webhook. Its metrics could only fail to name one.
// But a webhook cannot list what it allows, so an apiserver that calls its list of the gateway's rights complete has none.
func hasWebhook(ctx context.Context, server APIServer) (bool, error) {
	question := authorization.SelfSubjectRulesReview{Spec: authorization.SelfSubjectRulesReviewSpec{Namespace: metav1.NamespacePublic}}
	var answer struct{ Status struct{ Incomplete *bool } }
	err := review(ctx, server, "selfsubjectrulesreviews", question, &answer)
	return answer.Status.Incomplete == nil || *answer.Status.Incomplete, err
}

// checkAdmissionAPI objects to an apiserver that serves a kind of rule which the gateway does not follow.
// So a resource that is not found in any of the followed versions is known to be turned off, and not to have moved.
func checkAdmissionAPI(ctx context.Context, server APIServer) error {
	var group metav1.APIGroup
	err := get(ctx, server, "/apis/"+admissionregistration.GroupName, &group)
	if err != nil {
		return err
	}
	var served []string
	for _, version := range group.Versions {
		var list metav1.APIResourceList
		err = get(ctx, server, "/apis/"+version.GroupVersion, &list)
		if err != nil {
			return err
		}
		for _, resource := range list.APIResources {
			served = append(served, version.Version+"/"+resource.Name)
		}
	}
	if !slices.Contains(served, hookResources[0]) {
		return fmt.Errorf("%w, since it does not list its kinds of admission rules", errNoEvidence)
	}
	for _, resource := range served {
		_, name, _ := strings.Cut(resource, "/")
		followed := slices.Contains(hookResources, "v1/"+name) && (!optional(resource) || slices.Contains(versionsOf("v1/"+name), resource))
		// A binding or a status does nothing without its policy.
		if !followed && !strings.HasSuffix(name, "admissionpolicybindings") && !strings.HasSuffix(name, "/status") {
			return ObjectionError(fmt.Sprintf("it serves the admission rules %q, which the gateway does not follow", resource))
		}
	}
	return nil
}
