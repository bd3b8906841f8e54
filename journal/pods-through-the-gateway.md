# Pods reach the gateway by a stored endpoint

## The problem

Five of ten public outages came from clients that use the `kubernetes` Service. Each apiserver writes its own address into that Service, so pods passed the gateway by.
The gateway's certificate also lacked the names that pods check.

## Who keeps the endpoints

| Option | For | Against |
|---|---|---|
| Every apiserver advertises the load balancer's address | No manifest | The load balancer must have the apiservers' port. All apiservers would share one record, and one that stops takes its record out. Not run |
| Each gateway writes its own address, as apiservers do | Nothing to enter | A dead gateway stays in the Service until an apiserver and every kube-proxy have dealt with it, which is when they are least able. Each change goes to 60,000 kube-proxies. Callers that a full gateway sends away would land at random, and [sharing](a-full-gateway.md) needs the emptiest. Not built |
| **The load balancer's address is stored once, and the apiservers get `--endpoint-reconciler-type=none`** | It never changes. The load balancer's checks need no apiserver. A cold start needs no writer | The load balancer needs a fixed IP address |

An operator expects that Service to need no care. The last option gives that, with no code in the gateway.

## The first try had a gap

I first replaced only the EndpointSlice named `kubernetes`. Apiservers that still reconciled had put their own addresses back 11 s later.
And the last of them empties that slice as it stops, so pods would have had no endpoint until the operator applied the file again.
The file now also has a slice of another name. kube-proxy merges all slices of a Service, and no apiserver touches that one.

## The certificate

Most pods check the Service's IP address. A flag for it would be forgotten at a renewal, and every pod would then lose the API.
So `keyspace certs gateway` copies all names from `apiserver.crt`, and always adds the Service's four host names. Nothing in that certificate says which address is the Service's.
The names give the gateway no new power, since its key for proxying can already act as any user.

## What was run

One run, in a network namespace on two cores: kubeadm's certificates, three apiservers, two gateways, both shipped files of HAProxy, a controller manager and a scheduler,
and a real kubelet, containerd and kube-proxy (1.34.3, iptables). One pod ran `kubectl get` with its own token, about three times a second, each time on a new connection.

| Step | The pod's calls that passed | Failed |
|---|--:|--:|
| The file is applied | 30 | 0 |
| Two apiservers restart in turn with `--private` | 69 | 0 |
| The file is applied again, and one apiserver restarts | 29 | 0 |
| A gateway is killed | 14 | 0 |
| The reserved apiserver is killed, and returns | 42 | 0 |
| The store, apiservers, gateways, load balancers, kubelet and kube-proxy stop, the NAT rules are flushed, and all start at once | The first passed within a second of an apiserver's being ready, 5 s after the start | 3, before that |

Afterwards only gateways were connected to the two shared apiservers. `exec` and `logs` worked through the load balancer.
`TestPodsAndTheControlPlane` repeats what needs no root, and adds an aggregated API and a webhook, which both see the pod's own name.

**Not run:** a firewall, IPv6, kube-proxy's other modes, and network plugins that replace it.
