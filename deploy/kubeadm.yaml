# kubeadm's configuration for a control plane on Keyspace. docs/kubeadm.md has the steps.
# The addresses are examples: take yours from `keyspace kube-flags --machine NAME`. They all belong to the apiserver's own machine.
apiVersion: kubeadm.k8s.io/v1beta4
kind: ClusterConfiguration
etcd:
  external:
    endpoints: [https://10.0.1.10:2387, https://10.0.1.10:2390] # --etcd-servers
    caFile: /etc/kubernetes/pki/keyspace/ca.crt
    certFile: /etc/kubernetes/pki/keyspace/client-kube-apiserver.crt
    keyFile: /etc/kubernetes/pki/keyspace/client-kube-apiserver.key
apiServer:
  extraArgs:
    - name: etcd-servers-overrides
      value: "/events#https://10.0.1.10:2383;https://10.0.1.10:2384,coordination.k8s.io/leases#https://10.0.1.10:2381;https://10.0.1.10:2382"
    - name: etcd-prefix
      value: /registry
    - name: watch-cache-sizes
      value: "leases.coordination.k8s.io#0"
