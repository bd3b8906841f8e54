# Storing the same object as the apiserver

**Problem.** A gateway that writes Events and Leases itself must store what kube-apiserver would have, in a small part of its 100 µs for a request.

| Option | Cost | Why, or why not |
|---|---|---|
| The apiserver's own handlers and registry | Not built | The validation of Events and Leases is in `k8s.io/kubernetes`, which is not a library |
| Its generic parts: the field manager and strategic patches | 39 µs and 179 allocations for the field manager of a create alone | It would take any request, but we would still have to write the validation |
| **Only kubelets' shapes, on the generated types** | 9 µs for a create, 14 for a patch and 12 for a renewal, with the reply: 29, 53 and 58 allocations | Everything else is forwarded, so no error or warning is imitated |
| **Splicing the protobuf bytes, for a patch of what the gateway wrote itself** | [17 µs less in the drill](gateway-loops.md#what-each-change-gains) | Added later, since nine writes in ten are such patches |

The times are one run of `BenchmarkWrite` on a busy machine, so they are only indicative.

**How little is taken.** An Event has a name, a namespace, perhaps annotations, and no other metadata. A patch sets only the count, the last time and the message, or in `events.k8s.io` the series. A renewal differs from the stored Lease only in `renewTime`.
The object has one field manager. Protobuf is taken only if encoding it again gives the same bytes, which is how a field of a later Kubernetes is noticed.

**Wrong guesses.**
- We expected the field manager to cost a hundred times the rest. It costs four times.
- The first test for bare metadata compared encoded sizes. A `generation` of 5 takes as many bytes as one of 0, and the table of requests to decline caught it.
