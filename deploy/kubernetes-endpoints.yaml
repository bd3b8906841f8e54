# Leads the kubernetes Service to the gateways. docs/pods-and-control-plane.md has the steps.
# In each object, enter the IP address and the port of the gateways' load balancer.
#
# No apiserver touches this one, so the Service never lacks an endpoint while they take their own out.
apiVersion: discovery.k8s.io/v1
kind: EndpointSlice
metadata:
  name: kubernetes-gateways
  namespace: default
  labels: {kubernetes.io/service-name: kubernetes}
addressType: IPv4
endpoints: [{addresses: [10.0.0.20], conditions: {ready: true}}]
ports: [{name: https, port: 6443, protocol: TCP}]
---
# The next two replace what the apiservers have left. Some network plugins read only them.
apiVersion: discovery.k8s.io/v1
kind: EndpointSlice
metadata:
  name: kubernetes
  namespace: default
  labels: {kubernetes.io/service-name: kubernetes}
addressType: IPv4
endpoints: [{addresses: [10.0.0.20], conditions: {ready: true}}]
ports: [{name: https, port: 6443, protocol: TCP}]
---
apiVersion: v1
kind: Endpoints
metadata:
  name: kubernetes
  namespace: default
  labels: {endpointslice.kubernetes.io/skip-mirror: "true"}
subsets:
  - addresses: [{ip: 10.0.0.20}]
    ports: [{name: https, port: 6443, protocol: TCP}]
