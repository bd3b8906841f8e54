# Direct writes to events.k8s.io pass an authorization webhook

**Found by** an independent tester, with `Node,Webhook,RBAC` and a role that lets nodes write `events.k8s.io`. A node that the webhook refused got 403 from the apiserver, and 201 from the gateway.

**Cause.** The gateway took the Node authorizer to grant every op. In 1.34 it has no opinion of that group, so the webhook is asked next.

**Fix.** The short cut holds only for the ops of kubelets. With any authorization webhook, the others are forwarded, which is the cost. `TestDirectChecksTheOperatorsWord` shows it.
