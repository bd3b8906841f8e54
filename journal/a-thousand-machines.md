# A thousand machines

## The question

[A hundred small stores](a-hundred-small-stores.md) kept every promise under the whole rollout. A thousand, with TLS and the default plan, never became whole on one machine of 32 cores, which they filled.
So only separate machines can say **whether the rollout runs beside a catalog of 1,000 machines, whether `status` answers in 1 s, and whether 20 dead machines heal in the flood with no command.**

For 60,000 nodes, the plan puts replicas on 230 of 984 stores, since more stripes would cost more than they carry. The other 754 run only a supervisor.
So the smallest cluster that answers has 256 virtual machines: one for each of those 230 and of 16 clients, and ten of 8 cores that each hold 75 of the idle machines, on ports of their own.
That is 463 cores, where 1,000 virtual machines would take 1,137. What it cannot show is a spare that is as small as the machine that it replaces.

## The run

It is one run of a0c4a63a, of 120 s, with TLS, the default plan and `heal_after: 30s`. The plan had 27 stripes of events and 14 of pods, all of five replicas. Stripes had one core each, and the other replicas two.
The cluster was whole when I first asked, 25 s after the supervisors started.

At 51 s, twenty machines of two zones were destroyed at once. They held the lease leader, a member of the events' ordering group, six stripes' leaders and twelve followers. I chose them so that no group lost two.

| | |
|---|---|
| Renewals | All 768,000 stored, p99 51 ms |
| Events | 149,800 a second stored and delivered, p99 319 ms. None timed out |
| Pod watches of 32 apiservers | p99 185 ms |
| Healing | Every group was whole 14 to 19 s after `heal_after`, with no command |
| `status`, 29 times | 0.16 to 0.45 s with every group whole, and 0.5 to 0.9 s with 20 replicas down. **Twice during healing it took 1.0 to 1.1 s** |
| Records of calls on leases, events and pods | Clean |
| `apply` afterwards, three times, with the dead still in the file | 5.8 to 6.7 s |

Healing no longer stalls the flood. On the two stores that I looked at, the supervisor stayed under 4% of the core, where it had taken up to half.
The events' p99 is a sixth of that on 92 stores. Three things changed, so I cannot divide the gain: pods no longer share machines with events, routers spread over a stripe's followers, and these hosts withheld less.

## What I got wrong

I had set aside a third of my budget for 1,000 virtual machines before I read the plan and saw that three quarters of them would be idle.
