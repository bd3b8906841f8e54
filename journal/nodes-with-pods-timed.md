# Nodes with pods, timed

**Problem.** The gateway's next changes need a baseline from [nodes that have pods](nodes-with-pods.md), for f84e26c8 and for split etcd, taken with one generator.

## Method

The machine was a virtual one with 32 AMD EPYC cores that ran nothing else. Kubernetes was 1.34.3. Each run started a new cluster.

```sh
drill='keyspace-gateway drill --json --apiservers 2'
store='--gateways 2 --direct events,leases --keyspace BUILD/keyspace --gateway BUILD/keyspace-gateway'    # or --gateways 0 --etcd bin/etcd
# All cases: 1,000 nodes, 20,000 pods and 51,800 watches. 2,000 pods crash.
taskset -c 24-30 $drill $store --nodes 1000 --recovery 60s --store-cpus 0-4 --apiserver-cpus 5-16 --gateway-cpus 17-20 --controller-cpus 21-23 --probe-cpus 31 \
  --case calm:10s,rollout:45s,killed-apiserver:10s,restarted-gateway:60s,frozen-apiservers:25s,agents:15s,small-gateway:15s
# The overload: 3,600 of 6,000 pods crash every 2.5 s, and the apiservers have four cores. Two of these ran at once, each on half the machine.
taskset -c 11-14 $drill $store --nodes 300 --crashing 0.6 --longest-backoff 1s --recovery 150s --store-cpus 0-2 --apiserver-cpus 3-6 --gateway-cpus 7-8 --controller-cpus 9-10 --probe-cpus 15 \
  --case rollout:45s
```

Every figure covers a case's recovery too. The lease p99 is that of the probes.

## A first trial

This is one run each of f84e26c8 and 2a90ddd9, with the generator of 2a90ddd9. That generator counted starting pods among the healthy ones, and killed all gateways at once to get a small one. No answer was wrong, and no node was marked.

| Case | | f84e26c8 | 2a90ddd9 |
|---|---|--:|--:|
| Calm | Lease p99, ms | 6 | 6 |
| Rollout | Lease p99, ms; renewals forwarded | 13; 62 | 12; 0 |
| | Healthy statuses' p99; slowest unrelated Deployment; undo, s | 4.9; 10.7; 23.7 | 4.3; 11.8; 17.6 |
| An apiserver killed | Lease p99, ms; watches broken | 13; 26,375 | 11; 28,094 |
| A gateway restarted | Lease p99, ms; watches broken; relists | 7; 33,578; 8,118 | 9; 74,171; 424 |
| | Connections afterwards | 0 and 2,000 | 994 and 1,006 |
| Apiservers frozen | Lease p99, ms; renewals forwarded; relists | 17,695; 5,940; 2,936 | 7; 0; 380 |
| Agents | Lease p99, ms; apiservers ended for their memory | 9; 1 | 7; 0 |
| A small gateway | Lease p99, ms; recovery | 1,819; none, with 22,025 watches closed | 2,089; 5 s |
| The overload | Lease p99, ms; renewals forwarded | 356; 279 | 10; 0 |
| | Healthy statuses' p50 and p99; slowest unrelated Deployment; undo, s | 15.7, 35.9; 41.7; 49.0 | 7.1, 25.8; 44.3; 51.4 |
