# The parts of a Node

**Problem.** `consensus.Node` had over 140 methods. Its fields were grouped by protocol, but every method could change every group. The rules for a distrusted disk are the
hardest in the project to check, and nothing said that the handover policy, say, could not touch them.

| Option | Verdict |
|---|---|
| A package for each part | All need the same twenty facts about Raft and the peers, which would have become public |
| Parts that return what should be done | An election steps Raft and then acts on the result, in one tick. Deferring that changes the order of events, so nothing would have shown that behaviour was kept |
| **Parts that share one `view`, and are given only the parts that they need** | Taken. What they may ask of the Node is the eight methods of `actor` |

| Part | Owns | Reaches, besides the view |
|---|---|---|
| `reads` | Linearizable reads | |
| `keeper` | The tokens of peers' seals | |
| `reach` | Which replicas routers cannot reach | `actor` |
| `examiner` | Each voter's chart | `reach` |
| `policy` | Handovers | `actor`, `examiner`, `reach` |
| `election` | The timers, and the timeout | `actor`, and one question to `recovery` |
| `recovery` | The stage, the reports and the lineage | `actor`, `keeper` |
| `sealing` | A clean stop | `actor`, `keeper`, `recovery` |

The Node keeps 52 methods: it drives the library, changes members, and takes an operator's overrides. Ten of them only pass a call on.
Embedding the parts would have spared those, and was built first. But then `n.stage` compiles anywhere, and a reader cannot tell whose it is.

**The check.** The simulation sums the times of all its events. That sum was the same before and after for 60 plain seeds and 10 striped ones.

**What is still tangled.** `recovery` has 28 methods, since a change of history restarts the recovery, and the recovery's reports decide the history. Go cannot make the view read-only.

The replica's `core` was split in the same way just before: `saver`, `truncator`, `learner`, `relayer` and `diskGauge` get the log and a `driver` or the peers, and not the core.
