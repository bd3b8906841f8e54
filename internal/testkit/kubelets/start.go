package kubelets

import (
	"context"
	"fmt"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"

	"example.com/keyspace.git/internal/wire/pause"
)

// startNotice is how long after the last part is ready all begin. Each must hear of it, and take its first readings.
const startNotice = 10 * time.Second

// agreeOnStart says in a ConfigMap that this part is ready for a case, and waits until that many parts have. They all get the same time.
func agreeOnStart(ctx context.Context, admin kubernetes.Interface, part string, parts, nextCase int) (time.Time, error) {
	notices := admin.CoreV1().ConfigMaps(metav1.NamespaceDefault)
	label := fmt.Sprint("ready-for-case-", nextCase)
	own := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: label + "-" + part, Labels: map[string]string{label: ""}}}
	if _, err := notices.Create(ctx, own, metav1.CreateOptions{}); err != nil {
		return time.Time{}, fmt.Errorf("say that the part is ready: %w", err)
	}
	for pause.For(ctx, 500*time.Millisecond) {
		ready, err := notices.List(ctx, metav1.ListOptions{LabelSelector: label})
		if err != nil {
			return time.Time{}, fmt.Errorf("ask which parts are ready: %w", err)
		}
		if len(ready.Items) < parts {
			continue
		}
		var last time.Time
		for _, notice := range ready.Items {
			if notice.CreationTimestamp.After(last) {
				last = notice.CreationTimestamp.Time
			}
		}
		return last.Add(startNotice), nil
	}
	return time.Time{}, ctx.Err()
}
