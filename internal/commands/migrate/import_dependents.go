package migrate

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// dependents are objects that show a rarer resource to exist. Without their owners, Kubernetes' garbage collector would delete them.
var dependents = []struct {
	resource string
	in       string // the resource of those objects
	shows    *regexp.Regexp
}{
	{"controllerrevisions", "pods", ownedBy("apps/v1", "DaemonSet", "StatefulSet")},
	{"cronjobs", "jobs", ownedBy("batch/v1", "CronJob")},
	{"daemonsets", "controllerrevisions", ownedBy("apps/v1", "DaemonSet")},
	{"jobs", "pods", ownedBy("batch/v1", "Job")},
	{"persistentvolumes", "persistentvolumeclaims", regexp.MustCompile(`pv\.kubernetes\.io/bind-completed`)},
	{"statefulsets", "controllerrevisions", ownedBy("apps/v1", "StatefulSet")},
}

// ownedBy matches an owner reference in protobuf, which has the owner's name and UID between its kind and its API version.
func ownedBy(version string, kinds ...string) *regexp.Regexp {
	var fields []string
	for _, kind := range kinds {
		fields = append(fields, fmt.Sprintf(`\x%02x%s`, len(kind), kind))
	}
	return regexp.MustCompile(fmt.Sprintf(`(?s)\x0a(?:%s)\x1a.{1,300}\x2a\x%02x%s`, strings.Join(fields, "|"), len(version), version))
}

// dependedOn returns the resources that have dependents and had no object, other than the empty ones.
func (m *importer) dependedOn(ctx context.Context, empty []string) (resources []string, err error) {
	for _, d := range dependents {
		found, err := m.holds(ctx, d.resource+"/")
		if err != nil {
			return nil, err
		}
		if found || slices.Contains(empty, d.resource) {
			continue
		}
		err = m.pages(ctx, d.in+"/", func(_ shardapi.KeyRange, page []keyValue) error {
			found = found || slices.ContainsFunc(page, func(kv keyValue) bool { return d.shows.Match(kv.Value) })
			return nil
		})
		if err != nil {
			return nil, err
		}
		if found {
			resources = append(resources, d.resource)
		}
	}
	return resources, nil
}
