package kubernetes

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
)

// listsOfOneObjectsEvents compares the lists that the gateway narrows with an apiserver's own.
func (d *directTest) listsOfOneObjectsEvents(t *testing.T) {
	g, straight := generator{Rand: rand.New(rand.NewPCG(*directSeed, 1))}, d.plane.client(0, adminToken)
	through := kubernetes.NewForConfigOrDie(&rest.Config{Host: d.gateway.url, QPS: -1, TLSClientConfig: d.admin})
	namespaces, objects := []string{"found", "found-too"}, []string{"a", "ab", "b", "c"}
	for _, namespace := range namespaces {
		createNamespace(t, straight, namespace)
	}
	account, err := straight.CoreV1().ServiceAccounts("found").Create(t.Context(), &core.ServiceAccount{ObjectMeta: named("b")}, metav1.CreateOptions{})
	must(t, err)
	for i := range 100 {
		event, object := newEvent(oneOf(g, namespaces...)), oneOf(g, objects...)
		event.Name, event.Reason, event.Message = fmt.Sprint(mostly(g, 8, object, "0", "zü"), ".", i), oneOf(g, "BackOff", "Pulled"), fmt.Sprint("number-", i)
		event.InvolvedObject.Name, event.InvolvedObject.Kind, event.InvolvedObject.UID = object, mostly(g, 4, "ServiceAccount", "Pod"), mostly(g, 4, account.UID, types.UID(object))
		_, err := straight.CoreV1().Events(event.Namespace).Create(t.Context(), event, metav1.CreateOptions{})
		must(t, err)
	}
	pages := map[*kubernetes.Clientset]int{}
	list := func(client *kubernetes.Clientset, namespace string, o metav1.ListOptions) (found string) {
		for page := 0; page == 0 || o.Continue != ""; page++ {
			events, err := client.CoreV1().Events(namespace).List(t.Context(), o)
			must(t, err)
			for _, event := range events.Items {
				found += fmt.Sprintln(page, event.Namespace, event.Name, event.ResourceVersion)
			}
			o.Continue = events.Continue
			pages[client]++
		}
		return found
	}
	for range 60 {
		namespace, o := mostly(g, 4, oneOf(g, namespaces...), "", "missing"), metav1.ListOptions{
			FieldSelector: oneOf(g, "involvedObject.name=", "involvedObject.uid=") + mostly(g, 8, oneOf(g, objects...), "none") +
				oneOf(g, "", ",involvedObject.kind=Pod", ",reason=Pulled", ",reason!=Pulled", ",source=other"),
			Limit: oneOf[int64](g, 0, 1, 3, 500, 500),
		}
		if got, want := list(through, namespace, o), list(straight, namespace, o); got != want {
			t.Errorf("%s in %q, by %d, gives\n%swhere an apiserver gives\n%s", o.FieldSelector, namespace, o.Limit, got, want)
		}
	}
	if pages[through] <= pages[straight] {
		t.Error("no list had an empty last page, so none was narrowed")
	}
	// Kubernetes 1.34's own pages repeat Events if the selector names the namespace, so these are compared with a list that has no pages.
	some, err := straight.CoreV1().Events("found").List(t.Context(), metav1.ListOptions{FieldSelector: "involvedObject.name=b"})
	must(t, err)
	pageNumbers := regexp.MustCompile(`(?m)^\d+ `)
	for _, key := range []string{"", ",metadata.namespace=found", ",metadata.namespace!=found", ",metadata.name=" + some.Items[len(some.Items)-1].Name} {
		for _, namespace := range []string{"", "found"} {
			o := metav1.ListOptions{FieldSelector: "involvedObject.name==b" + key}
			want := pageNumbers.ReplaceAllString(list(straight, namespace, o), "")
			for _, o.Limit = range []int64{-1, 2, 500, math.MaxInt64} {
				if got := pageNumbers.ReplaceAllString(list(through, namespace, o), ""); got != want {
					t.Errorf("%s in %q, by %d, gives\n%sand not\n%s", o.FieldSelector, namespace, o.Limit, got, want)
				}
			}
		}
	}
	for _, args := range []string{"-n found describe serviceaccount b", "-n found get events --field-selector involvedObject.name=b"} {
		messages := func(server string) string {
			return strings.Join(regexp.MustCompile(`number-\d+`).FindAllString(d.kubectl(server, d.admin, args), -1), " ")
		}
		if got, want := messages(d.gateway.url), messages(d.plane.apiservers[0]); got != want || got == "" {
			t.Errorf("kubectl %s shows %q, and at an apiserver %q", args, got, want)
		}
	}
	if _, err := d.node.CoreV1().Events("found").List(t.Context(), metav1.ListOptions{FieldSelector: "involvedObject.name=b", Limit: 500}); !apierrors.IsForbidden(err) {
		t.Errorf("a node's list got %v", err)
	}
}
