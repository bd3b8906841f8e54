# A static pod that runs one machine's part of a Keyspace cluster: replicas, routers or both,
# as the cluster file says. docs/kubeadm.md has the steps.
# The node's host name must be its name in the cluster file: if not, add --machine.
apiVersion: v1
kind: Pod
metadata:
  name: keyspace
  namespace: kube-system
  labels: {component: keyspace, tier: control-plane}
spec:
  hostNetwork: true
  priorityClassName: system-node-critical
  priority: 2000001000
  securityContext:
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: keyspace
      image: keyspace:latest
      imagePullPolicy: IfNotPresent
      command:
        - keyspace
        - host
        - --config=/etc/keyspace/cluster.yaml
        - --dir=/var/lib/keyspace
        - --probes=127.0.0.1:2378
      # No limits: the kubelet would kill every shard for one process's memory, and throttle leases with the flood.
      # Set the machine's `memory` in the cluster file instead.
      resources:
        requests: {cpu: "2", memory: 4Gi}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      startupProbe:
        httpGet: {host: 127.0.0.1, port: 2378, path: /livez}
        periodSeconds: 2
        failureThreshold: 120
      livenessProbe:
        httpGet: {host: 127.0.0.1, port: 2378, path: /livez}
        timeoutSeconds: 15
        failureThreshold: 8
      readinessProbe:
        httpGet: {host: 127.0.0.1, port: 2378, path: /readyz}
        timeoutSeconds: 5
      volumeMounts:
        - {name: config, mountPath: /etc/keyspace, readOnly: true}
        - {name: data, mountPath: /var/lib/keyspace}
        - {name: shm, mountPath: /dev/shm}
  volumes:
    - {name: config, hostPath: {path: /etc/keyspace, type: Directory}}
    - {name: data, hostPath: {path: /var/lib/keyspace, type: DirectoryOrCreate}}
    # Replicas keep a witness here, which must outlive the pod. Without it a
    # restarted replica waits for its peers, as it does after a reboot.
    - {name: shm, hostPath: {path: /dev/shm, type: Directory}}
