package kubeflags

import (
	"fmt"
	"regexp"
)

var namespacePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

const flowSchema = `apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: PriorityLevelConfiguration
metadata:
  name: cap-%[1]s
spec:
  type: Limited
  limited:
    nominalConcurrencyShares: 1 # 3 of the default 600 seats
    borrowingLimitPercent: 0
    lendablePercent: 0
    limitResponse: {type: Reject}
---
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: FlowSchema
metadata:
  name: cap-%[1]s
spec:
  matchingPrecedence: 440 # before the schema for all Events, at 450
  priorityLevelConfiguration: {name: cap-%[1]s}
  rules:
    - subjects:
        - {kind: Group, group: {name: "system:authenticated"}}
      resourceRules:
        - apiGroups: ["", events.k8s.io]
          resources: [events]
          verbs: [create, update, patch]
          namespaces: [%[1]q]
`

// FlowSchema returns the objects with which kube-apiserver itself refuses a namespace's writes of
// Events beyond a few at a time, with a 429. It cannot refuse them all: a level with no share still runs one.
func FlowSchema(namespace string) (string, error) {
	if !namespacePattern.MatchString(namespace) {
		return "", fmt.Errorf("%q is not a Kubernetes namespace, which has up to 63 lower-case letters, digits and dashes", namespace)
	}
	return fmt.Sprintf(flowSchema, namespace), nil
}
