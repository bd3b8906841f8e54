package gateway

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/yaml"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// The file is first applied while the apiservers still keep the Service's own objects. They put their addresses back, and leave the file's port.
func TestTheEndpointsForPodsLeaveTheAPIServersObjectsAlone(t *testing.T) {
	var own, overwritten []string
	for document := range strings.SplitSeq(string(must(os.ReadFile("../../deploy/kubernetes-endpoints.yaml"))), "\n---\n") {
		var object metav1.PartialObjectMetadata
		if err := yaml.Unmarshal([]byte(document), &object); err != nil {
			t.Fatal(err)
		}
		if object.Name == "kubernetes" {
			overwritten = append(overwritten, object.Kind)
		} else if object.Labels["kubernetes.io/service-name"] == "kubernetes" {
			own = append(own, object.Kind)
		}
	}
	if !slices.Equal(own, []string{"EndpointSlice"}) {
		t.Errorf("the file gives the Service %v of its own", own)
	}
	var dead error
	if len(overwritten) > 0 {
		dead = fmt.Errorf("it overwrites their %v", overwritten)
	}
	knownbug.Shows(t, "the steps for pods give the kubernetes Service dead endpoints for a while", dead)
}

// While the Nodes' shard is down, kube-apiserver 1.34 fails the checks etcd-override-0 and etcd-override-readiness-0, and serves all other resources.
func TestTheControlPlanesHAProxyCutsNoCallForAnotherShardsOutage(t *testing.T) {
	shipped := string(must(os.ReadFile("../../deploy/haproxy-control-plane.cfg")))
	check := regexp.MustCompile(`http-check send .*uri (/readyz\S*)`).FindStringSubmatch(shipped)
	if check == nil {
		t.Fatal("the file does not ask whether an apiserver is ready")
	}
	excluded := must(url.Parse(check[1])).Query()["exclude"]
	cutsFor := func(failing string) bool {
		return !slices.Contains(excluded, failing) && strings.Contains(shipped, "on-marked-down shutdown-sessions")
	}
	if !cutsFor("shutdown") {
		t.Error("callers stay at an apiserver that is shutting down")
	}
	var cut error
	if cutsFor("etcd-override-0") || cutsFor("etcd-override-readiness-0") {
		cut = errors.New("it marks every apiserver down, and closes their connections")
	}
	knownbug.Shows(t, "the control plane's HAProxy cuts sound calls when the Nodes' shard stops", cut)
}
