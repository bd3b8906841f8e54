# The on-call view

An operator who is paged in a flood must find the workload, and must be able to try all this beforehand. Four things were missing.

## Naming the workload

`keyspace top` named a namespace, which can hold hundreds of workloads.

| Option | Verdict |
|---|---|
| Decode Events, and follow each pod to its owner | Not built. The store would have to know Kubernetes' encoding, and could not read encrypted values |
| Ask the gateways, which know pods' owners for statuses | Not built. It would name nothing without a gateway, and needs a second command |
| **Group the sampled keys by how their names begin** | Chosen. A pod's name is its owner's and five characters, and its Event's adds a time |

It is a convention, so `top` shows the pattern, as `checkout-7d9f8b6c54-* (97%)`, and claims no kind. Each router keeps a tenant's four busiest. Only requests that were already sampled pay for it.
The metrics leave it out, since a monitor's certificate may see namespaces but no object's name.

## `kubectl get events` in a flood

It took 59 s, which had been put down to busy apiservers. **Most of it is kubectl's own limit of five requests a second.** With 300,000 Warnings, an idle apiserver and no gateway, it took 131 s, or 218 ms for each page of 500.
An apiserver needed 13 to 30 ms for such a page. With `--chunk-size=5000` it took 26 s. No server can make that list quick, except by ignoring its limit.

| Option | Verdict |
|---|---|
| Give kubectl larger pages than it asks for | Not built. It breaks the API's promise, and 300,000 rows help nobody |
| Refuse above a number of Events | It would refuse a list of five Warnings among 300,000 other Events, which takes 3 s |
| Time one page without the selector first, and multiply | Built, and wrong. It foretold 18 s for the 131, and missed `kubectl events`, whose protobuf it could not read |
| **Judge by the real page** | Chosen |

A list that fits one page costs nothing more. After a full page, the gateway asks twice as the caller how many Events remain, from the page's start and from its end. That shows how far a page gets, whatever the selector.
If over ten more pages would take over 15 s, kubectl gets 429 with no Retry-After, and prints what to ask instead. Beside those 300,000 that came in 0.1 s, and foretold 120 s.
Other clients, and other page sizes, are left alone. The two questions are in the audit log, as the caller's lists.

A short list can still be slow behind starved apiservers: with the whole drill on seven shared cores, one took 18 s.

## The dashboard

It has three rows for the gateways. The reason that writes are forwarded is now a label of `keyspace_gateway_forwarding`, so a table can show it.

**It has still not been opened in Grafana.** Neither Debian nor conda-forge has that, and its repository was too large to be fetched.
Prometheus scraped a drill of 300 nodes with a flood, a rollout and agents. A throwaway page drew each panel's queries at its place in Chromium. Every query gave series. The picture showed five faults, all mended but not drawn again:

- The tenants' legends were too long to show which line was the flood. They are now tables, sorted by the peak, and that row is second.
- Statuses that were put off did not appear, since it is their GET that is refused.
- "At apiservers" left some forwarded watches out.
- One gate's 4,096 seats flattened the others'.
- Two kinds of write that no kubelet makes were always at 0, which looked like a fault.

## One command to try it

`keyspace-gateway try` is the drill's control plane with all of Kubernetes' controllers, and a kubeconfig that leads through the gateway. It is ready in 5 to 6 s on three cores.
It has no nodes, so pods stay pending. The drill's nodes judge every answer against a load that they expect, so they would not serve.
