# kubeadm's configuration for a control plane on Keyspace. docs/kubeadm.md has the steps.
# The addresses are examples: take yours from `keyspace kube-flags`.
apiVersion: kubeadm.k8s.io/v1beta4
kind: ClusterConfiguration
etcd:
  external:
    endpoints: [https://10.0.1.1:2386, https://10.0.2.1:2386] # --etcd-servers
    caFile: /etc/kubernetes/pki/keyspace/ca.crt
    certFile: /etc/kubernetes/pki/keyspace/client-kube-apiserver.crt
    keyFile: /etc/kubernetes/pki/keyspace/client-kube-apiserver.key
apiServer:
  extraArgs:
    - name: etcd-servers-overrides
      value: "/events#https://10.0.1.1:2382;https://10.0.2.1:2382,coordination.k8s.io/leases#https://10.0.1.1:2380;https://10.0.2.1:2380"
    - name: etcd-prefix
      value: /registry
    - name: watch-cache-sizes
      value: "leases.coordination.k8s.io#0"
