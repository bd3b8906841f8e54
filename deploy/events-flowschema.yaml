# Gives writes of Events a small priority level of their own in kube-apiserver.
# Without it a kubelet's Events share the "system" level, which borrows idle
# seats, so a burst of them takes the apiserver's CPU from Lease updates.
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: PriorityLevelConfiguration
metadata:
  name: events
spec:
  type: Limited
  limited:
    nominalConcurrencyShares: 5 # 12 of the default 600 seats
    borrowingLimitPercent: 0
    lendablePercent: 0
    limitResponse:
      type: Queue
      queuing: {queues: 64, handSize: 6, queueLengthLimit: 200}
---
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: FlowSchema
metadata:
  name: events
spec:
  matchingPrecedence: 450 # before system-nodes, at 500
  priorityLevelConfiguration: {name: events}
  distinguisherMethod: {type: ByNamespace}
  rules:
    - subjects:
        - {kind: Group, group: {name: "system:authenticated"}}
      resourceRules:
        - apiGroups: ["", events.k8s.io]
          resources: [events]
          verbs: [create, update, patch]
          namespaces: ["*"]
