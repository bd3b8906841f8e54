package kubernetes

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"
)

// oddForms are those that a gateway could mistake for one that it serves, and some that an apiserver refuses.
var oddForms = []form{
	"limit=1", "limit=1&resourceVersion=$V", "limit=1&resourceVersion=0", "continue=x", "pretty=true", "unknown=1", "watch=false", "watch=0&resourceVersion=$V",
	"resourceVersion=$V&resourceVersionMatch=Exact", "resourceVersion=0&resourceVersionMatch=Exact", "resourceVersionMatch=NotOlderThan",
	"resourceVersion=x", "resourceVersion=-1", "resourceVersion=0$V", "resourceVersion=0&resourceVersion=$V", "sendInitialEvents=true",
	"labelSelector=tier%3Dnone", "labelSelector=tier!%3Dweb", "labelSelector=tier+notin+(db)", "labelSelector=%3D", "labelSelector=",
	"fieldSelector=metadata.name%3D%3Do-0", "fieldSelector=metadata.name!%3Do-0", "fieldSelector=metadata.name%3Do-0,metadata.name%3Do-1",
	"fieldSelector=metadata.namespace%3Dbank", "fieldSelector=spec.type%3DClusterIP", "fieldSelector=unknown%3D1", "fieldSelector=",
	"watch=1&resourceVersion=$V&pretty=true", "watch=true&resourceVersion=x", "watch=true&resourceVersion=$V000", "watch=true&resourceVersion=$V&limit=1",
	"watch=true&sendInitialEvents=true", "watch=true&sendInitialEvents=true&resourceVersionMatch=NotOlderThan",
	"watch=true&sendInitialEvents=false&resourceVersionMatch=NotOlderThan&resourceVersion=$V",
	watchFrom + "&labelSelector=tier%3Ddb", watchFrom + "&fieldSelector=metadata.name%3Do-1", streamSince + "&labelSelector=tier%3Dnone",
}

var oddEncodings = []string{
	"*/*", "application/yaml", "application/cbor", "text/html", "application/json;pretty=1", "application/json;q=0.1,application/vnd.kubernetes.protobuf",
	"application/json;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1,application/json;as=PartialObjectMetadata;g=meta.k8s.io;v=v1",
}

// sameAnswersAtRest sends each request to a gateway and to an apiserver while nothing changes, and while other callers watch the same objects.
func (r *readsTest) sameAnswersAtRest(t *testing.T) {
	var comparing errgroup.Group
	comparing.SetLimit(150)
	compared := 0
	var refused atomic.Int64
	compare := func(q query, accept string, f form, version int64) {
		compared++
		c, gateway := r.callers[q.user], compared%2
		comparing.Go(func() error {
			wanted := make(chan string)
			go func() { wanted <- answerText(t.Context(), q, c.apiservers[0], accept, f, version) }()
			got, want := answerText(t.Context(), q, c.gateways[gateway], accept, f, version), <-wanted
			if strings.HasPrefix(got, "429 ") { // one user sends so many that some may wait too long for a turn
				refused.Add(1)
			} else if got != want {
				return fmt.Errorf("for %q of %v at version %d, the gateway gave\n%.3000s\nand the apiserver\n%.3000s", f, &history{query: q, accept: accept}, version, got, want)
			}
			return nil
		})
	}
	for _, h := range r.histories {
		version := h.newest() - 1 // so a watch brings one change
		for _, f := range forms {
			compare(h.query, h.accept, f, version)
		}
		if !slices.Contains([]query{secretOfA, proxySlices, nodeServices}, h.query) {
			continue
		}
		for _, f := range oddForms {
			compare(h.query, h.accept, f, version)
		}
		for _, f := range []form{listConsistently, listAnyVersion, watchFrom, streamSince} {
			for _, user := range []string{nodeB, nodeWithToken, agent, anonymous} {
				compare(h.by(user), h.accept, f, version)
			}
			for _, accept := range oddEncodings {
				if h.accept == inJSON {
					compare(h.query, accept, f, version)
				}
			}
		}
	}
	must(t, comparing.Wait())
	t.Log("of", compared, "requests,", refused.Load(), "got 429, and the rest had the same answers")
	if int(refused.Load()) > compared/5 {
		t.Error("too few were compared")
	}
}

var (
	// versionOfList matches what two apiservers may give differently: a list's or a bookmark's version, which checkRecord judges, and the token that holds it.
	versionOfList = regexp.MustCompile(`"metadata": ?\{\s*"resourceVersion": ?"\d+"(,\s*"continue": ?"[^"]*")?|(?m)^  resourceVersion: "\d+"`)
	bookmarkLine  = regexp.MustCompile(`^\{\s*"type": ?"BOOKMARK"`)
)

// answerText returns an answer's status, type and body. JSON stays as it came, and protobuf is decoded. Only a bookmark that ends requested initial events is kept.
func answerText(ctx context.Context, q query, client *kubernetes.Clientset, accept string, f form, version int64) string {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	target := q.request(client, accept, f, version)
	if f.has("watch") {
		target.Param("timeoutSeconds", "4")
	}
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, target.URL().String(), nil) // the URL is sound
	request.Header.Set("Accept", accept)
	response, err := client.CoreV1().RESTClient().(*rest.RESTClient).Client.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	contentType := response.Header.Get("Content-Type")
	var lines []string
	switch {
	case strings.HasSuffix(contentType, "protobuf;stream=watch"):
		lines = protobufEventsAsJSON(body)
	case strings.HasSuffix(contentType, "protobuf"):
		lines = []string{protobufAsJSON(body)}
	default:
		lines = strings.SplitAfter(string(body), "\n")
	}
	lines = slices.DeleteFunc(lines, func(line string) bool {
		requested := f.has("sendInitialEvents=true") && strings.Contains(line, metav1.InitialEventsAnnotationKey)
		return bookmarkLine.MatchString(line) && !requested
	})
	return fmt.Sprintln(response.Status, contentType, err) + versionOfList.ReplaceAllString(strings.Join(lines, ""), "$$VERSION")
}

func protobufAsJSON(encoded []byte) string {
	object, kind, err := scheme.Codecs.UniversalDeserializer().Decode(encoded, nil, nil)
	text, _ := json.Marshal(object) // it has just been decoded
	return fmt.Sprintln(kind, string(text), err)
}

func protobufEventsAsJSON(body []byte) (lines []string) {
	for frames := bytes.NewBuffer(body); frames.Len() >= 4; {
		var event metav1.WatchEvent
		err := event.Unmarshal(frames.Next(int(binary.BigEndian.Uint32(frames.Next(4)))))
		lines = append(lines, fmt.Sprintf(`{"type":%q} %v %s`, event.Type, err, protobufAsJSON(event.Object.Raw)))
	}
	return lines
}

// awaitRights waits until both apiservers allow some queries, or forbid them.
func (r *readsTest) awaitRights(t *testing.T, allowed bool, queries ...query) {
	for _, q := range queries {
		for _, apiserver := range r.callers[q.user].apiservers {
			eventually(t, patience, fmt.Sprintf("the rights of %s to be %v", q.user, allowed), func() bool {
				_, _, err := list(t.Context(), q.request(apiserver, inJSON, listConsistently, 0))
				return allowed && err == nil || !allowed && apierrors.IsForbidden(err)
			})
		}
	}
}

// revokedRights takes rights from two users while others go on watching the same objects.
// As at an apiserver, the next request is refused, and a watch that is open ends at its timeout.
func (r *readsTest) revokedRights(t *testing.T) {
	revoked := []query{secretOfA.by(nodeC), configMapOfA.by(nodeC), proxySlices.by(agent)}
	r.mount(nodeC, shop, "o-0")
	r.run(t, "create clusterrolebinding agent --clusterrole system:node-proxier --user "+agent)
	r.awaitRights(t, true, revoked...)
	inEveryForm := func(check func(ctx context.Context, request *rest.Request) error) *errgroup.Group {
		var requests errgroup.Group
		for _, q := range revoked {
			_, version, err := list(t.Context(), q.request(r.callers[root].apiservers[0], inJSON, listConsistently, 0))
			must(t, err)
			for i, f := range slices.Concat(forms, forms) {
				requests.Go(func() error {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					defer cancel()
					err := check(ctx, q.request(r.callers[q.user].gateways[i/len(forms)], inProtobuf, f, version).Param("timeoutSeconds", "5"))
					if err != nil {
						return fmt.Errorf("%q of %s by %s: %w", f, q.kind.resource, q.user, err)
					}
					return nil
				})
			}
		}
		return &requests
	}

	var opened atomic.Int64
	open := inEveryForm(func(ctx context.Context, request *rest.Request) error {
		body, err := request.Stream(ctx)
		opened.Add(1)
		if err != nil {
			return err
		}
		defer body.Close()
		_, err = io.Copy(io.Discard, body)
		return err
	})
	eventually(t, patience, "the answers to begin", func() bool { return opened.Load() == int64(2*len(forms)*len(revoked)) })
	r.run(t, "delete pod on-c --force")
	r.run(t, "delete clusterrolebinding agent")
	r.awaitRights(t, false, revoked...)
	must(t, inEveryForm(func(ctx context.Context, request *rest.Request) error {
		err := request.Do(ctx).Error()
		if !apierrors.IsForbidden(err) {
			return fmt.Errorf("with no right, it got %v", err) //nolint:errorlint // it may be nil
		}
		return nil
	}).Wait())
	must(t, open.Wait())
}
