# The cost of the gateway's checks

## The problem

Each gateway took about 0.07 cores of every apiserver, with no node connected. That is 2.3 cores of each at 32 gateways. The aim was a tenth.

## Method

An idle cluster of `keyspace up` and Kubernetes 1.34.3, on four cores. We read the apiservers' CPU time from `schedstat` over 40 or 60 s, alone and then with four gateways, and divided the difference by four.
The machine was very busy, and one collection of an apiserver's garbage moves a figure by about 0.002. Each figure is one run.

| Cores of each apiserver, for each gateway | f84e26c8 | Now |
|---|--:|--:|
| One apiserver, `--direct` | 0.061, 0.057 | 0.013 |
| One apiserver, forwarding | 0.011 | 0.010 |
| So the clearance alone | About 0.048 | About 0.002 |
| Two apiservers, `--direct` | 0.042 | 0.010, 0.009 |

Only the last row has the change to `/readyz` that is named last below. **The clearance costs about a twentieth, but the whole costs a fifth, so the aim is missed.**

## What changed

| Before | Now |
|---|---|
| Eight consistent lists and eight watches a second, for the rules | [None](renewals-without-apiservers.md). Eleven lists in 20 s show that the store holds them |
| The version, a list and six reviews each second | The version and seven reviews in 20 s |
| 1.6 MB of metrics every 10 s, and three more times a minute | Only after a change. `/metrics/slis` has 10 KB, and shows a restart. The probe shows reloaded encryption, and so runs three times as often |
| Two checks of `/readyz` every 250 ms | One every 500 ms while the apiserver is well. It also leaves out the five checks that repeat another's read of a shard |

These were not measured one by one. A cluster with an authorization webhook still has its metrics read every 20 s, since only those show that the authorizers' order was reloaded. That was not measured either.

## What is left

We expected a quarter of the health checks to cost a quarter. The forwarding gateway's cost hardly fell, for two reasons.
Gateways now tell each other their load, with a list and a write every 2 s at some apiserver, which was about 0.003 cores. And a rare request costs more than a frequent one: a build with only the health checks took 0.007.
A profile of the apiserver is flat: the scheduler has 12%, the writes of Leases 9%, and certificates, garbage and lists 6 to 7% each. So what remains is the number of requests, about four a second.

| Option | Verdict |
|---|---|
| Check the apiserver's store once a second, and the rest in between | Not built. It would save about 0.002, but an apiserver that is cut off could then hold a Lease for over the promised 4 s |
| Have direct gateways tell their load through the store | Not built. That cost is divided among the apiservers, so it matters only where there are few |
| Probe on a common beat, so that an apiserver wakes once for all gateways | Not tried |
