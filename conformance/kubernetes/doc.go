// Package kubernetes tests Keyspace with Kubernetes' own code: its storage
// suite, and a real control plane if kube-apiserver, kube-controller-manager
// and kube-scheduler are on the PATH. It is a module of its own, so that
// nothing else depends on k8s.io.
package kubernetes
