# Keeps request slots at every apiserver for the control plane and for administrators. docs/pods-and-control-plane.md says when.
# By default, the controller manager and the scheduler share theirs with every pod of kube-system.
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: PriorityLevelConfiguration
metadata: {name: keyspace-control-plane}
spec:
  type: Limited
  limited:
    nominalConcurrencyShares: 40 # about 85 of the default 600 slots
    lendablePercent: 0
    limitResponse: {type: Queue, queuing: {queues: 128, handSize: 6, queueLengthLimit: 50}}
---
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: FlowSchema
metadata: {name: keyspace-control-plane}
spec:
  matchingPrecedence: 700 # after leader election and Events, and before Kubernetes' own schemas for these users
  priorityLevelConfiguration: {name: keyspace-control-plane}
  distinguisherMethod: {type: ByUser}
  rules:
    - subjects:
        - {kind: User, user: {name: "system:kube-controller-manager"}}
        - {kind: User, user: {name: "system:kube-scheduler"}}
        # The controllers that judge nodes, and that roll a workload out or back.
        - {kind: ServiceAccount, serviceAccount: {namespace: kube-system, name: node-controller}}
        - {kind: ServiceAccount, serviceAccount: {namespace: kube-system, name: deployment-controller}}
        - {kind: ServiceAccount, serviceAccount: {namespace: kube-system, name: replicaset-controller}}
        - {kind: ServiceAccount, serviceAccount: {namespace: kube-system, name: daemon-set-controller}}
        - {kind: ServiceAccount, serviceAccount: {namespace: kube-system, name: statefulset-controller}}
        - {kind: ServiceAccount, serviceAccount: {namespace: kube-system, name: endpointslice-controller}}
        - {kind: ServiceAccount, serviceAccount: {namespace: kube-system, name: generic-garbage-collector}}
      resourceRules: [{apiGroups: ["*"], resources: ["*"], verbs: ["*"], namespaces: ["*"], clusterScope: true}]
      nonResourceRules: [{nonResourceURLs: ["*"], verbs: ["*"]}]
---
# Administrators wait for no slot, like the group system:masters.
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: FlowSchema
metadata: {name: keyspace-administrators}
spec:
  matchingPrecedence: 80
  priorityLevelConfiguration: {name: exempt}
  rules:
    - subjects: [{kind: Group, group: {name: "kubeadm:cluster-admins"}}] # name your own group
      resourceRules: [{apiGroups: ["*"], resources: ["*"], verbs: ["*"], namespaces: ["*"], clusterScope: true}]
      nonResourceRules: [{nonResourceURLs: ["*"], verbs: ["*"]}]
