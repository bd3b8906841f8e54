# A static pod that runs keyspace-gateway. docs/gateway.md has the steps.
apiVersion: v1
kind: Pod
metadata:
  name: keyspace-gateway
  namespace: kube-system
  labels: {component: keyspace-gateway, tier: control-plane}
spec:
  hostNetwork: true
  priorityClassName: system-node-critical
  priority: 2000001000
  terminationGracePeriodSeconds: 60
  securityContext:
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: gateway
      image: keyspace:latest
      workingDir: /etc/keyspace-gateway
      imagePullPolicy: IfNotPresent
      command:
        - keyspace-gateway
        - --listen=:6444
        - --metrics-listen=:6445
        - --apiservers=https://api-1:6443,https://api-2:6443 # name all of yours that are not reserved
        - --kubeconfig=/etc/keyspace-gateway/kubeconfig
        - --tls-cert-file=/etc/keyspace-gateway/tls.crt
        - --tls-private-key-file=/etc/keyspace-gateway/tls.key
        - --client-ca-file=/etc/keyspace-gateway/ca.crt
        - --proxy-client-cert-file=/etc/keyspace-gateway/proxy.crt
        - --proxy-client-key-file=/etc/keyspace-gateway/proxy.key
      # The gateway keeps within the limit on memory. A limit on CPU would throttle Leases with the flood.
      resources:
        requests: {cpu: "2", memory: 4Gi}
        limits: {memory: 16Gi}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      # The gateway replaces its own serving process if that freezes. This covers the whole container, well within the nodes' 40 s.
      livenessProbe:
        httpGet: {host: 127.0.0.1, port: 6445, path: /livez}
        initialDelaySeconds: 10
        periodSeconds: 2
        timeoutSeconds: 2
        failureThreshold: 3
        terminationGracePeriodSeconds: 2
      readinessProbe:
        httpGet: {host: 127.0.0.1, port: 6445, path: /readyz}
        periodSeconds: 1
      volumeMounts:
        - {name: files, mountPath: /etc/keyspace-gateway, readOnly: true}
        - {name: audit, mountPath: /var/log/keyspace-gateway}
  volumes:
    - {name: files, hostPath: {path: /etc/keyspace-gateway, type: Directory}}
    - {name: audit, hostPath: {path: /var/log/keyspace-gateway, type: DirectoryOrCreate}}
