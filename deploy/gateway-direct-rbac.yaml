# What keyspace-gateway's own user needs for --direct, to serve watches, and to tell the other gateways its load. docs/gateway.md has the steps.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: keyspace-gateway-direct}
rules:
  - {apiGroups: [authorization.k8s.io], resources: [subjectaccessreviews, selfsubjectrulesreviews], verbs: [create]}
  - {apiGroups: [""], resources: [namespaces, resourcequotas], verbs: [list, watch]}
  - apiGroups: [admissionregistration.k8s.io]
    resources: [mutatingwebhookconfigurations, validatingwebhookconfigurations, mutatingadmissionpolicies, validatingadmissionpolicies]
    verbs: [list, watch]
  - {apiGroups: [rbac.authorization.k8s.io], resources: [clusterroles, clusterrolebindings], verbs: [list, watch]}
  - {nonResourceURLs: [/metrics, /metrics/slis], verbs: [get]}
  # To tell a webhook that holds nodes' statuses from a store that is down.
  - {apiGroups: [""], resources: [nodes], resourceNames: [keyspace-gateway-probe], verbs: [get]}
  # For served watches. If you leave a resource out, the gateway forwards its watches.
  - {apiGroups: [""], resources: [services, configmaps, secrets, nodes], verbs: [list, watch]}
  - {apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [list, watch]}
  - {apiGroups: [networking.k8s.io], resources: [servicecidrs], verbs: [list, watch]}
  - {apiGroups: [storage.k8s.io], resources: [csidrivers], verbs: [list, watch]}
  - {apiGroups: [node.k8s.io], resources: [runtimeclasses], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: keyspace-gateway-direct}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: keyspace-gateway-direct}
subjects: [{apiGroup: rbac.authorization.k8s.io, kind: User, name: keyspace-gateway}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: keyspace-gateway-probes, namespace: kube-public}
rules:
  - {apiGroups: ["", events.k8s.io], resources: [events], verbs: [create, patch, delete]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [list, create, update, delete]}
  # To find an apiserver whose cache of pods is behind. No pod has this name.
  - {apiGroups: [""], resources: [pods], resourceNames: [keyspace-gateway-probe], verbs: [list]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: keyspace-gateway-probes, namespace: kube-public}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: keyspace-gateway-probes}
subjects: [{apiGroup: rbac.authorization.k8s.io, kind: User, name: keyspace-gateway}]
---
# Without this, the gateway's checks wait behind users' requests that hang on a shard that is down, and direct writes stop.
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: FlowSchema
metadata: {name: keyspace-gateway}
spec:
  matchingPrecedence: 90
  priorityLevelConfiguration: {name: exempt}
  rules:
    - subjects: [{kind: User, user: {name: keyspace-gateway}}, {kind: User, user: {name: "keyspace-gateway:probe"}}]
      resourceRules: [{apiGroups: ["*"], resources: ["*"], verbs: ["*"], namespaces: ["*"], clusterScope: true}]
      nonResourceRules: [{nonResourceURLs: [/version, /metrics, /metrics/slis, /apis/*], verbs: [get]}]
