package operator

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"strings"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/intstr"

	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
)

const (
	appLabel = "app"
	// releaseLabel tells the pods of a bad release from the others.
	releaseLabel, goodRelease, badRelease = "release", "good", "bad"

	containerName = "server"
	port          = 8080
	// variables brings a stored pod to about 9 KB.
	variables = 30
)

// An app is a Deployment, with a ConfigMap and a Secret of the same name.
type app struct {
	namespace, name string
	replicas        int
	hasService      bool
	hasProbe        bool
	moreMounts      int // pairs of a ConfigMap and a Secret, beyond its first
}

// apps divides the pods among Deployments. The last is the one that gets the bad release.
// There are five for each pod of a node, so that few of a node's pods share a ConfigMap or a Secret.
func (o *Operator) apps() []app {
	pods, namespaces := o.Load.Nodes*o.Load.Pods.PerNode, o.Load.AppNamespaces()
	victim := o.victim()
	healthy := pods - victim.replicas
	apps := make([]app, min(5*o.Load.Pods.PerNode, healthy))
	for i := range apps {
		replicas := healthy*(i+1)/len(apps) - healthy*i/len(apps)
		apps[i] = app{namespaces[i%len(namespaces)], fmt.Sprint("app-", i), replicas, i < o.Services, true, o.Mounts - 1}
	}
	return append(apps, victim)
}

func (o *Operator) victim() app {
	replicas := max(1, int(o.CrashingShare*float64(o.Load.Nodes*o.Load.Pods.PerNode)))
	return app{o.Load.FloodNamespace(0), "checkout", replicas, o.CrashingService, !o.ReadyBetweenCrashes, cmp.Or(o.CrashingMounts, o.Mounts) - 1}
}

func (a app) meta() metav1.ObjectMeta {
	return metav1.ObjectMeta{Namespace: a.namespace, Name: a.name, Labels: map[string]string{appLabel: a.name}}
}

func (a app) image() string { return "registry.example/shop/" + a.name + ":v2.41.0" }

func (a app) configMap() *corev1.ConfigMap {
	var settings strings.Builder
	for i := range 20 {
		fmt.Fprintf(&settings, "setting-%d: %s\n", i, rand.Text())
	}
	return &corev1.ConfigMap{ObjectMeta: a.meta(), Data: map[string]string{"settings.yaml": settings.String()}}
}

func (a app) secret() *corev1.Secret {
	return &corev1.Secret{ObjectMeta: a.meta(), StringData: map[string]string{"user": a.name, "password": rand.Text()}}
}

func (a app) service() *corev1.Service {
	return &corev1.Service{ObjectMeta: a.meta(), Spec: corev1.ServiceSpec{Selector: a.meta().Labels, Ports: []corev1.ServicePort{{Port: port}}}}
}

// deployment replaces all its pods at once, since a rolling update would stall at the first that crash.
func (a app) deployment(part string) *appsv1.Deployment {
	return &appsv1.Deployment{ObjectMeta: a.meta(), Spec: appsv1.DeploymentSpec{
		Replicas: new(int32(a.replicas)),
		Selector: &metav1.LabelSelector{MatchLabels: a.meta().Labels},
		Strategy: appsv1.DeploymentStrategy{RollingUpdate: &appsv1.RollingUpdateDeployment{
			MaxUnavailable: new(intstr.FromString("100%")), MaxSurge: new(intstr.FromInt32(0)),
		}},
		Template: corev1.PodTemplateSpec{
			ObjectMeta: metav1.ObjectMeta{Labels: map[string]string{appLabel: a.name, releaseLabel: goodRelease, fleet.PartLabel: part}},
			Spec: corev1.PodSpec{
				NodeSelector: map[string]string{fleet.PartLabel: part},
				Containers:   []corev1.Container{a.container()},
				Volumes: append([]corev1.Volume{
					{Name: "settings", VolumeSource: corev1.VolumeSource{
						ConfigMap: &corev1.ConfigMapVolumeSource{LocalObjectReference: corev1.LocalObjectReference{Name: a.name}},
					}},
					{Name: "credentials", VolumeSource: corev1.VolumeSource{Secret: &corev1.SecretVolumeSource{SecretName: a.name}}},
				}, a.furtherVolumes()...),
			},
		},
	}}
}

// furtherMounts returns an app for each further pair of objects that its pods mount. It differs only in its name.
func (a app) furtherMounts() (named []app) {
	for i := range a.moreMounts {
		named = append(named, app{namespace: a.namespace, name: fmt.Sprint(a.name, "-more-", i)})
	}
	return named
}

// furtherVolumes has all the further objects in one volume, which adds least to the size of a pod.
func (a app) furtherVolumes() []corev1.Volume {
	var sources []corev1.VolumeProjection
	for _, further := range a.furtherMounts() {
		name := corev1.LocalObjectReference{Name: further.name}
		sources = append(sources,
			corev1.VolumeProjection{ConfigMap: &corev1.ConfigMapProjection{LocalObjectReference: name}},
			corev1.VolumeProjection{Secret: &corev1.SecretProjection{LocalObjectReference: name}})
	}
	if len(sources) == 0 {
		return nil
	}
	return []corev1.Volume{{Name: "more", VolumeSource: corev1.VolumeSource{Projected: &corev1.ProjectedVolumeSource{Sources: sources}}}}
}

func (a app) container() corev1.Container {
	c := corev1.Container{
		Name: containerName, Image: a.image(), Ports: []corev1.ContainerPort{{ContainerPort: port}},
		Resources: corev1.ResourceRequirements{Requests: corev1.ResourceList{
			corev1.ResourceCPU: resource.MustParse("100m"), corev1.ResourceMemory: resource.MustParse("128Mi"),
		}},
		VolumeMounts: []corev1.VolumeMount{
			{Name: "settings", MountPath: "/etc/settings", ReadOnly: true}, {Name: "credentials", MountPath: "/etc/credentials", ReadOnly: true},
		},
	}
	for i := range variables {
		c.Env = append(c.Env, corev1.EnvVar{Name: fmt.Sprint("SHOP_SETTING_", i), Value: rand.Text()})
	}
	if a.hasProbe {
		c.ReadinessProbe = &corev1.Probe{ProbeHandler: corev1.ProbeHandler{HTTPGet: &corev1.HTTPGetAction{Path: "/ready", Port: intstr.FromInt32(port)}}}
	}
	return c
}

// complete reports whether all of a Deployment's pods are of its latest template, and ready.
func complete(d *appsv1.Deployment) bool {
	s := d.Status
	return s.ObservedGeneration == d.Generation && s.Replicas == *d.Spec.Replicas && s.UpdatedReplicas == s.Replicas && s.ReadyReplicas == s.Replicas
}
