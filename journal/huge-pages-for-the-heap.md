# Huge pages for the heap

**Problem.** A flood's profile is flat, but its largest entries all wait for memory. In an event router, prefetching had 5.6% of the samples, copying 8%, and the packer's index 4%.
A prefetch should cost next to nothing. It does wait when the processor has forgotten the page, and on a virtual machine that takes a walk through two sets of tables.
The state's slabs had huge pages. Go's heap had none, since the kernel was set to give them only when asked.

[An earlier trial](what-a-router-spends.md#dropped) advised huge pages, gained nothing, and did not check that it got any. Go maps each new part of its heap afresh, which drops such advice, and pages that are resident stay small.

| 128 MiB, at random, two runs | Small pages | Huge pages |
|---|---|---|
| A miss that is waited for, ns | 288, 363 | 203, 223 |
| A prefetch, ns | 12.5, 14.2 | 7.8, 8.4 |

| Option | Verdict |
|---|---|
| Have operators set the kernel to `always` | It is no default, and it fills in whatever Go gives back |
| `MADV_HUGEPAGE` after each collection | The advice stays, with the same harm. And a router in a flood allocates so little that its first collection comes late |
| **`MADV_COLLAPSE` once a second, in a process that uses a fifth of a core, for what is three quarters resident** | Kept. It leaves no advice, and an idle process pays nothing |

A thread that touches a page waits while that moves. So critical processes do not do it, and the others move at most 64 MiB a second. The gateway was not tried.

## What it gains by itself

The whole rollout on a quiet machine of 32 cores, with 64 GiB of its memory touched first. One build ran without it and with it, in turn. No answer was wrong, and every run held the lease gate.

| | Without | With |
|---|---|---|
| µs of CPU for an Event | 66.1, 64.3, 61.4 | 63.8, 62.5, 60.7 |
| Thousands stored and delivered a second | 141.5, 149.1, 150 | 143.1, 148.7, 150 |
| Lease p99, ms | 15.2, 10.6, 10.0 | 13.8, 10.6, 10.0 |
| Cores withheld | 1.5, 0.2, 0 | 1.2, 0.2, 0 |

So it saved 1 to 3% in each pair, which is less than the runs differ among themselves. The run with it always came second. These floods lasted 15 s, and include the moving.

On five crowded cores, with both at once at about 10,000 Events a second, it cost 10% more in one pair and 3% less in another. There each process spent up to 0.7 s more in the kernel,
probably on memory that the host had to back first. That is paid once. An event router held 227 of its 280 MB in huge pages, against 278 MB in all without.
