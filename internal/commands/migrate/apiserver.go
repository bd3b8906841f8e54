package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	apiserverLimit = 30 * time.Second
	maxAnswerBytes = 64 << 20
)

// An apiserver is a client of kube-apiserver that only reads.
type apiserver struct {
	url, token string
	transport  *http.Transport
}

// A resource is one that kube-apiserver keeps in etcd.
type resource struct {
	group, name string
	path        string // of its list, in one of its versions
}

// objectMeta is as much of the metadata of an object or a list as an import needs.
type objectMeta struct {
	Namespace, Name string
	Revision        int64 `json:"resourceVersion,string"`
}

// get decodes an answer, which must be of the given kind.
func (a *apiserver) get(ctx context.Context, path, kind string, answer any) error {
	body, err := a.fetch(ctx, path, kind)
	var head struct{ Kind string }
	if err == nil {
		err = json.Unmarshal(body, &head)
	}
	if err == nil && head.Kind != kind {
		err = fmt.Errorf("got the kind %q, want %s", head.Kind, kind)
	}
	if err == nil {
		err = json.Unmarshal(body, answer)
	}
	if err != nil {
		return fmt.Errorf("GET %q: %w", a.url+path, err)
	}
	return nil
}

// metadataList is the kind of a list that leaves out all but its objects' metadata, and so what Secrets hold.
const metadataList = "PartialObjectMetadataList"

func (a *apiserver) fetch(ctx context.Context, path, kind string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, apiserverLimit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.url+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", "application/json")
	if kind == metadataList {
		request.Header.Set("Accept", "application/json;as="+metadataList+";g=meta.k8s.io;v=v1")
	}
	if a.token != "" {
		request.Header.Set("Authorization", "Bearer "+a.token)
	}
	response, err := a.transport.RoundTrip(request) // which follows no redirect
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("got the status %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
}

// ownVersions returns the group versions, such as v1 and apps/v1, that the apiserver does not pass on to another server.
func (a *apiserver) ownVersions(ctx context.Context) ([]string, error) {
	var groups struct {
		Groups []struct {
			Versions []struct{ GroupVersion string } // the preferred one first
		}
	}
	var services struct {
		Items []struct {
			Spec struct {
				Group, Version string
				Service        any
			}
		}
	}
	err := a.get(ctx, "/apis", "APIGroupList", &groups)
	if err == nil {
		err = a.get(ctx, "/apis/apiregistration.k8s.io/v1/apiservices", "APIServiceList", &services)
	}
	passedOn := map[string]bool{}
	for _, s := range services.Items {
		passedOn[s.Spec.Group+"/"+s.Spec.Version] = s.Spec.Service != nil
	}
	versions := []string{"v1"}
	for _, g := range groups.Groups {
		for _, v := range g.Versions {
			if !passedOn[v.GroupVersion] {
				versions = append(versions, v.GroupVersion)
			}
		}
	}
	return versions, err
}

// storedResources returns each resource once. Those that are computed, such as reviews and componentstatuses, cannot be watched.
func (a *apiserver) storedResources(ctx context.Context) (stored []resource, err error) {
	versions, err := a.ownVersions(ctx)
	if err != nil {
		return nil, err
	}
	for _, version := range versions {
		group, path := "", "/api/v1"
		if version != "v1" {
			group, _, _ = strings.Cut(version, "/")
			path = "/apis/" + version
		}
		var listed struct {
			Resources []struct {
				Name  string
				Verbs []string
			}
		}
		err := a.get(ctx, path, "APIResourceList", &listed)
		if err != nil {
			return nil, err
		}
		for _, r := range listed.Resources {
			known := slices.ContainsFunc(stored, func(other resource) bool { return other.group == group && other.name == r.Name })
			if !known && slices.Contains(r.Verbs, "watch") && !strings.Contains(r.Name, "/") {
				stored = append(stored, resource{group, r.Name, path + "/" + r.Name})
			}
		}
	}
	return stored, nil
}

// listFirst returns a resource's first object, if it has any, and the revision at which its etcd stood during the call.
func (a *apiserver) listFirst(ctx context.Context, r resource) (first *objectMeta, revision int64, err error) {
	var list struct {
		Metadata objectMeta
		Items    []struct{ Metadata objectMeta }
	}
	err = a.get(ctx, r.path+"?limit=1", metadataList, &list)
	if err == nil && list.Metadata.Revision == 0 {
		err = errors.New("the list of " + r.path + " has no resourceVersion")
	}
	if len(list.Items) > 0 {
		first = &list.Items[0].Metadata
	}
	return first, list.Metadata.Revision, err
}
