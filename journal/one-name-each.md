# One name for each thing

Five words each had two or three meanings in the code, so a search for one found the others. Each now has one. Older entries in this journal use the old names.

| Word | Keeps | What else it meant is now |
|---|---|---|
| Gate | The drill's lease gate | `readroom.Pool`, a router's memory for reads; `shardapi.MoveState`, a shard's load and fences; the state's `guard`, which enforces them |
| Witness | The file in shared memory | Followers *vouch* for a lone read |
| Handover | Leadership's | The *cutover* of a split or an export |
| Patience | How long a test waits | The election timeout, and timeouts named for what they bound |
| Brake | Nothing | Credit, and the follower limit |

Lane, credit and lesson had each gained a second meaning with stripes and quotas, and lost it again.

**Not renamed**, because scripts may read them: the JSON field `gate` in a replica's status, and `history` in its status and log. There a history is the
ID of a lineage, and elsewhere it is superseded versions. `wal.History` keeps that name so that the code matches what an operator sees.

**Repeats that stay.** `etcdwire`'s parsers have one shape but different fields, and run on every request. Import and export open their stores
in the same eight lines, and a shared function would have to return both stores and their closing.

**A check that had stopped checking.** One patch in `conformance/faults/sabotage.sh` named a line that had moved to another file, so the script ended there and never
reached its last two cases. Patching the moved line would have broken catch-up too, so the new patch changes only the pass over quiet watchers, as the old one did.
