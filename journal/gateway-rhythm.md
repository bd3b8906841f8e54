# Reading renewals first

A node renews at even intervals, so the gateway reads its socket first from just before a renewal is due.
With a quarter of a core for 3,000 impatient nodes, that took the lease p99 from 210 to 95 ms, in one run each.
