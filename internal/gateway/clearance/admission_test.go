package clearance

import (
	"testing"
	"testing/synctest"
	"time"

	admissionregistration "k8s.io/api/admissionregistration/v1"
	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// Kubernetes before 1.21 stored namespaces without the label that has their name. An apiserver adds it whenever it reads one.
func TestANamespaceThatIsStoredWithoutItsNameLabelStillMatchesAWebhook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored := &modelStore{objects: map[modelKey]modelObject{}}
		stored.set(modelKey{"namespaces", "old"}, &core.Namespace{TypeMeta: metav1.TypeMeta{APIVersion: "v1", Kind: "Namespace"}, ObjectMeta: metav1.ObjectMeta{Name: "old"}}, true)
		a := followAdmission(t.Context(), Options{Store: stored})
		a.namespaces.place.Store(inTheStore)
		time.Sleep(Freshness)
		if !a.ignores(CreateEvent, "old") {
			t.Fatal("with no webhook, the write is not cleared")
		}
		stored.set(modelKey{"validatingwebhookconfigurations", "guard"}, &admissionregistration.ValidatingWebhookConfiguration{
			TypeMeta: metav1.TypeMeta{APIVersion: "admissionregistration.k8s.io/v1", Kind: "ValidatingWebhookConfiguration"}, ObjectMeta: metav1.ObjectMeta{Name: "guard"},
			Webhooks: []admissionregistration.ValidatingWebhook{{
				NamespaceSelector: &metav1.LabelSelector{MatchLabels: map[string]string{core.LabelMetadataName: "old"}},
				Rules: []admissionregistration.RuleWithOperations{{
					Operations: []admissionregistration.OperationType{"*"},
					Rule:       admissionregistration.Rule{APIGroups: []string{"*"}, Resources: []string{"*"}},
				}},
			}},
		}, true)
		for _, hooks := range a.hooks {
			hooks.place.Store(inTheStore)
		}
		time.Sleep(Freshness)
		if a.ignores(CreateEvent, "old") {
			t.Error("the write passes the webhook by")
		}
	})
}
