package fleet

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/wait"
)

// WidgetsPath lists the drill's custom resource.
const WidgetsPath = "/apis/drill.example.com/v1/widgets"

const widgetDefinition = `{"apiVersion": "apiextensions.k8s.io/v1", "kind": "CustomResourceDefinition", "metadata": {"name": "widgets.drill.example.com"},
"spec": {"group": "drill.example.com", "scope": "Cluster", "names": {"plural": "widgets", "kind": "Widget"},
"versions": [{"name": "v1", "served": true, "storage": true, "schema": {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": true}}}]}}`

// MakeWidgets makes a custom object for each pod, as some network plugins do.
func (f *Fleet) MakeWidgets(ctx context.Context) error {
	const atOnce, patience = 32, time.Minute
	client := f.Admin.Discovery().RESTClient()
	create := func(ctx context.Context, path, object string) error {
		return Made(client.Post().AbsPath(path).SetHeader("Content-Type", runtime.ContentTypeJSON).Body([]byte(object)).DoRaw(ctx))
	}
	err := create(ctx, "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", widgetDefinition)
	if err != nil {
		return fmt.Errorf("define a custom resource: %w", err)
	}
	err = wait.PollUntilContextTimeout(ctx, 100*time.Millisecond, patience, true, func(ctx context.Context) (bool, error) {
		return client.Get().AbsPath(WidgetsPath).Param("limit", "1").Do(ctx).Error() == nil, nil
	})
	if err != nil {
		return fmt.Errorf("wait until the custom resource is served: %w", err)
	}
	creates, ctx := errgroup.WithContext(ctx)
	creates.SetLimit(atOnce)
	for i := range f.Nodes * f.Pods.PerNode {
		creates.Go(func() error { return create(ctx, WidgetsPath, newWidget(f.own(fmt.Sprint("widget-", i)))) })
	}
	return creates.Wait()
}

// newWidget returns about 1 KB of JSON, in many small fields.
func newWidget(name string) string {
	fields := make([]string, 24)
	for i := range fields {
		fields[i] = fmt.Sprintf(`"field%d": %q`, i, rand.Text())
	}
	return fmt.Sprintf(`{"apiVersion": "drill.example.com/v1", "kind": "Widget", "metadata": {"name": %q}, "spec": {%s}}`, name, strings.Join(fields, ", "))
}
