// Package cluster has no code. Its folder holds the rules that routers and replicas share: the cluster's
// layout, who may do what, flow control and tenants' quotas.
package cluster
