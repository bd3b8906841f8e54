package kubernetes

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/client-go/kubernetes"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/wire/codec"
)

var corpusDir = flag.String("corpus", "", "TestRecordCorpus: the directory to record in")

// TestRecordCorpus records what real apiservers store for a varied cluster, for the benchmarks of internal/wire/packing.
// The controllers and the scheduler are real, and the test stands in for the kubelets.
// Each shard's file is its puts in order: a key and a value, each after its length.
func TestRecordCorpus(t *testing.T) {
	if *corpusDir == "" {
		t.Skip("needs -corpus")
	}
	needKubernetes(t)
	const nodes, namespaces, applications = 300, 25, 150
	// The puts are read from the shards' histories at the end, so nothing may compact those.
	store := harness.Start(t, harness.Options{Config: "shards: [{name: leases, history: 1h}, {name: events, history: 1h}, {name: pods, history: 1h}]"})
	plane := startControlPlane(t, append(kubeFlags(t, store), "--etcd-compaction-interval=0")...)
	quick := []string{"--kube-api-qps=2000", "--kube-api-burst=2000"}
	plane.start("kube-controller-manager", append(quick, "--node-monitor-grace-period=10m")...)
	plane.start("kube-scheduler", quick...)
	config := plane.config(1, adminToken)
	config.UserAgent = "kubelet"
	admin, kubelet := plane.client(0, adminToken), kubernetes.NewForConfigOrDie(config)

	random := chooser{rand.New(rand.NewPCG(1, 1))}
	for i := range nodes {
		lease := createNode(t, kubelet, fmt.Sprintf("ip-10-%d-%d-%d.eu-north-1.compute.internal", i%3, i/3, random.IntN(256)))
		for range 10 {
			lease.Spec.RenewTime = &metav1.MicroTime{Time: time.Now()}
			var err error
			lease, err = kubelet.CoordinationV1().Leases(core.NamespaceNodeLease).Update(t.Context(), lease, metav1.UpdateOptions{})
			must(t, err)
		}
	}
	var names []string
	for i := range namespaces {
		names = append(names, fmt.Sprint(random.word(), "-", i))
		createNamespace(t, admin, names[i])
	}
	want := 0
	for i := range applications {
		d := random.deployment(fmt.Sprint(random.word(), "-", random.word(), i))
		want += int(*d.Spec.Replicas)
		_, err := admin.AppsV1().Deployments(names[random.IntN(namespaces)]).Create(t.Context(), d, metav1.CreateOptions{})
		must(t, err)
	}
	var pods *core.PodList
	eventually(t, 3*patience, "the pods to be scheduled", func() bool {
		time.Sleep(time.Second)
		var err error
		pods, err = admin.CoreV1().Pods("").List(t.Context(), metav1.ListOptions{FieldSelector: "spec.nodeName!="})
		return err == nil && len(pods.Items) >= want
	})
	random.Shuffle(len(pods.Items), func(i, j int) { pods.Items[i], pods.Items[j] = pods.Items[j], pods.Items[i] })
	const kubelets = 32
	var running sync.WaitGroup
	for k := range kubelets {
		running.Go(func() {
			random := chooser{rand.New(rand.NewPCG(2, uint64(k)))}
			for restarts := range 3 {
				for i := k; i < len(pods.Items); i += kubelets {
					random.crash(t, kubelet, &pods.Items[i], restarts)
				}
			}
		})
	}
	running.Wait()
	for _, shard := range []string{"events", "pods", "leases"} {
		recordValues(t, store.Client(shard), "/registry/"+shard+"/", filepath.Join(*corpusDir, shard))
	}
}

func recordValues(t *testing.T, client *clientv3.Client, prefix, path string) {
	last, err := client.Put(t.Context(), prefix+"end", "")
	must(t, err)
	must(t, os.MkdirAll(filepath.Dir(path), 0o700))
	file, err := os.Create(path)
	must(t, err)
	out := bufio.NewWriter(file)
	for changes := range client.Watch(t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithRev(1)) {
		must(t, changes.Err())
		for _, e := range changes.Events {
			if e.Kv.ModRevision == last.Header.Revision {
				must(t, out.Flush())
				must(t, file.Close())
				return
			}
			_, _ = out.Write(codec.AppendBytes(codec.AppendBytes(nil, e.Kv.Key), e.Kv.Value)) // Flush reports it
		}
	}
}

type chooser struct{ *rand.Rand }

func (c chooser) word() string {
	words := strings.Fields(`api auth billing cache cart catalog checkout cron edge export feed gateway image index ingest ledger
		mail media metrics notify order payment profile proxy queue rank report review risk search session ship stock stream sync tax user web worker`)
	return words[c.IntN(len(words))]
}

func (c chooser) digest() string {
	return fmt.Sprintf("%016x%016x%016x%016x", c.Uint64(), c.Uint64(), c.Uint64(), c.Uint64())
}

func (c chooser) deployment(name string) *apps.Deployment {
	labels := map[string]string{"app.kubernetes.io/name": name, "team": c.word()}
	template := core.PodTemplateSpec{ObjectMeta: metav1.ObjectMeta{Labels: labels, Annotations: map[string]string{"checksum/config": c.digest()}}}
	for i := range 1 + c.IntN(3) {
		port := 1024 + c.Int32N(9000)
		container := core.Container{
			Name:  fmt.Sprint(c.word(), i),
			Image: fmt.Sprintf("registry.example.com/%s/%s:v%d.%d.%d", c.word(), name, c.IntN(4), c.IntN(40), c.IntN(10)),
			Ports: []core.ContainerPort{{Name: "http", ContainerPort: port}},
			Resources: core.ResourceRequirements{Limits: core.ResourceList{
				core.ResourceCPU: resource.MustParse("0"), core.ResourceMemory: resource.MustParse("0"),
			}},
		}
		if c.IntN(3) > 0 {
			container.ReadinessProbe = &core.Probe{ProbeHandler: core.ProbeHandler{HTTPGet: &core.HTTPGetAction{Path: "/" + c.word(), Port: intstr.FromInt32(port)}}}
		}
		for j := range c.IntN(12) {
			container.Env = append(container.Env, core.EnvVar{
				Name: strings.ToUpper(fmt.Sprint(c.word(), "_", c.word(), j)), Value: fmt.Sprint(c.word(), ".", c.word(), ".svc:", c.IntN(9000)),
			})
		}
		template.Spec.Containers = append(template.Spec.Containers, container)
	}
	return &apps.Deployment{ObjectMeta: named(name), Spec: apps.DeploymentSpec{
		Replicas: new(int32(1 + 120/(1+c.IntN(12)))), Selector: &metav1.LabelSelector{MatchLabels: labels}, Template: template,
	}}
}

// crash reports, as a kubelet does, that a pod's containers have been started and have failed.
func (c chooser) crash(t *testing.T, kubelet *kubernetes.Clientset, pod *core.Pod, restarts int) {
	now := metav1.Now()
	status := core.PodStatus{Phase: core.PodRunning, StartTime: &now, HostIP: fmt.Sprint("10.0.", c.IntN(256), ".", c.IntN(256))}
	for _, condition := range []core.PodConditionType{core.PodReadyToStartContainers, core.PodInitialized, core.PodReady, core.ContainersReady} {
		status.Conditions = append(status.Conditions, core.PodCondition{Type: condition, Status: core.ConditionTrue, LastTransitionTime: now})
	}
	for _, container := range pod.Spec.Containers {
		id := "containerd://" + c.digest()
		status.ContainerStatuses = append(status.ContainerStatuses, core.ContainerStatus{
			Name: container.Name, Image: container.Image, ImageID: container.Image + "@sha256:" + pod.Annotations["checksum/config"],
			ContainerID: id, RestartCount: int32(restarts),
			State: core.ContainerState{Terminated: &core.ContainerStateTerminated{ExitCode: 1, Reason: "Error", StartedAt: now, FinishedAt: now, ContainerID: id}},
		})
	}
	patch, _ := json.Marshal(map[string]any{"status": status})
	if _, err := kubelet.CoreV1().Pods(pod.Namespace).Patch(t.Context(), pod.Name, types.StrategicMergePatchType, patch, metav1.PatchOptions{}, "status"); err != nil {
		t.Error(err)
	}
	container := pod.Spec.Containers[c.IntN(len(pod.Spec.Containers))]
	for _, report := range [][3]string{
		{core.EventTypeNormal, "Pulled", fmt.Sprintf("Successfully pulled image %q in %dms. Image size: %d bytes.", container.Image, c.IntN(9000), c.IntN(1<<29))},
		{core.EventTypeNormal, "Started", "Started container " + container.Name},
		{core.EventTypeWarning, "BackOff", fmt.Sprintf("Back-off restarting failed container %s in pod %s_%s(%s)", container.Name, pod.Name, pod.Namespace, pod.UID)},
	} {
		_, err := kubelet.CoreV1().Events(pod.Namespace).Create(t.Context(), &core.Event{
			ObjectMeta: named(fmt.Sprintf("%s.%x", pod.Name, time.Now().UnixNano())),
			InvolvedObject: core.ObjectReference{
				APIVersion: "v1", Kind: "Pod", Namespace: pod.Namespace, Name: pod.Name, UID: pod.UID,
				ResourceVersion: pod.ResourceVersion, FieldPath: "spec.containers{" + container.Name + "}",
			},
			Type: report[0], Reason: report[1], Message: report[2], Count: 1, FirstTimestamp: now, LastTimestamp: now,
			Source: core.EventSource{Component: "kubelet", Host: pod.Spec.NodeName}, ReportingController: "kubelet", ReportingInstance: pod.Spec.NodeName,
		}, metav1.CreateOptions{})
		if err != nil {
			t.Error(err)
		}
	}
}
