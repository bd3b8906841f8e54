package fleet

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
)

// The service accounts of programs on nodes. Kubernetes' default fairness favours those in kube-system.
var (
	proxyAccount = rbacv1.Subject{Kind: rbacv1.ServiceAccountKind, Namespace: metav1.NamespaceSystem, Name: "kube-proxy"}
	agentAccount = rbacv1.Subject{Kind: rbacv1.ServiceAccountKind, Namespace: metav1.NamespaceDefault, Name: "agent"}
)

// Made takes the result of a create, and allows that another part of the drill has made the object already.
func Made[T any](_ T, err error) error {
	if apierrors.IsAlreadyExists(err) {
		return nil
	}
	return err
}

// Grant binds a ClusterRole to a subject. If there are rules, it first makes the role of them.
func Grant(ctx context.Context, admin kubernetes.Interface, subject rbacv1.Subject, role string, rules ...rbacv1.PolicyRule) (err error) {
	if len(rules) > 0 {
		err = Made(admin.RbacV1().ClusterRoles().Create(ctx, &rbacv1.ClusterRole{ObjectMeta: metav1.ObjectMeta{Name: role}, Rules: rules}, metav1.CreateOptions{}))
	}
	return errors.Join(err, Made(admin.RbacV1().ClusterRoleBindings().Create(ctx, &rbacv1.ClusterRoleBinding{
		ObjectMeta: metav1.ObjectMeta{Name: "drill:" + role}, RoleRef: rbacv1.RoleRef{Kind: "ClusterRole", Name: role}, Subjects: []rbacv1.Subject{subject},
	}, metav1.CreateOptions{})))
}

// grantRights gives the nodes' programs those that the load needs.
func (f *Fleet) grantRights(ctx context.Context) (err error) {
	if f.EventsAPI { // which Kubernetes does not let nodes use
		err = Grant(ctx, f.Admin, rbacv1.Subject{Kind: rbacv1.GroupKind, Name: "system:nodes"}, "drill-events",
			rbacv1.PolicyRule{APIGroups: []string{"events.k8s.io"}, Resources: []string{"events"}, Verbs: []string{"create", "patch"}})
	}
	if f.Pods.PerNode == 0 {
		return err
	}
	for _, account := range []rbacv1.Subject{proxyAccount, agentAccount} {
		err = errors.Join(err, Made(f.Admin.CoreV1().ServiceAccounts(account.Namespace).Create(ctx,
			&corev1.ServiceAccount{ObjectMeta: metav1.ObjectMeta{Name: account.Name}}, metav1.CreateOptions{})))
	}
	return errors.Join(err, Grant(ctx, f.Admin, proxyAccount, "system:node-proxier"), Grant(ctx, f.Admin, agentAccount, "drill-agent",
		rbacv1.PolicyRule{APIGroups: []string{"*"}, Resources: []string{"*"}, Verbs: []string{"get", "list", "watch"}}))
}

// identifyAll comes before any node registers. Its tokens all come from the administrator's one apiserver, whose delays are not the nodes'.
func (f *Fleet) identifyAll(ctx context.Context) ([]Identity, error) {
	identities := make([]Identity, f.Nodes)
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(f.Joining)
	for i := range identities {
		all.Go(func() (err error) {
			identities[i], err = f.identify(ctx, f.NodeName(i))
			return err
		})
	}
	return identities, all.Wait()
}

// identify makes the credentials of a node's programs.
func (f *Fleet) identify(ctx context.Context, node string) (i Identity, err error) {
	i.Kubelet.TLS, i.Kubelet.Token, err = f.NodeCredentials(node)
	if err != nil || f.Pods.PerNode == 0 {
		return i, err
	}
	if i.ProxyToken, err = f.issueToken(ctx, proxyAccount); err != nil {
		return i, err
	}
	i.AgentToken, err = f.issueToken(ctx, agentAccount)
	return i, err
}

func (f *Fleet) issueToken(ctx context.Context, account rbacv1.Subject) (string, error) {
	const secondsOfADay = 24 * 60 * 60
	request := &authenticationv1.TokenRequest{Spec: authenticationv1.TokenRequestSpec{ExpirationSeconds: new(int64(secondsOfADay))}}
	answer, err := f.Admin.CoreV1().ServiceAccounts(account.Namespace).CreateToken(ctx, account.Name, request, metav1.CreateOptions{})
	if err != nil {
		return "", err
	}
	return answer.Status.Token, nil
}
