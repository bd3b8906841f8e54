# The parts of a store

**Problem.** `state.Store` had 142 methods in 31 files. The files were small, but any method could touch any field or take any lock, so a change to stripes had to be checked against imports, and both against leases.
Reads and stripes are about to be redesigned side by side.

| Option | For | Against |
|---|---|---|
| A package for each part | The compiler keeps them apart | Snapshots write every part's private fields, and the ordering group and leases call each other. Most fields would have become public |
| Parts that point back at the store | It only changes receivers | It hides nothing. The leases had been moved out that way, and reached eleven things through the pointer |
| **Parts that are given only the parts they need** | A part's fields say all that it can touch, and none can reach a lock | A few pointers to wire up in `New` |

| Part | Owns | Reaches |
|---|---|---|
| `keys` | Versions, the revision, the timeline and digests | |
| `dictionaries` | The open and the held dictionaries | The versions |
| `leases` | TTL leases and their parts | `keys`, the guard, `ordering` |
| `moves` | The guard: fences, loads and alarms | `keys`, `leases`, `dictionaries` |
| `ordering` | A ledger for each stripe | `keys`, `leases`, the guard |
| `stripe` | Held entries and directives | `keys`, `leases`, and two methods of the store |

The store keeps 55 methods: the locks, the dispatch of commands, and what other packages call.

**What is still tangled.** `leases` and `ordering` point at each other, since a lease's end is a directive and a stripe's return renews leases. A read's `execution` still sees the whole store.

No format and no rule changed. The tests changed only where they name a field.
