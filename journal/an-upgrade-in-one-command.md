# An upgrade in one command

**Problem.** After `keyspace restart`, an operator restarted each supervisor by hand, one machine at a time. That restarted every process a second time. The drill's upgrade had finished `restart` after 43 s, and spent all the rest there.
On 1,000 machines, even 5 s for each would be over an hour. Routers also went one at a time, at 3 s each, and 32 apiservers have 192.

Only the chosen options were built.

| For supervisors | Verdict |
|---|---|
| Tell operators to take a zone at a time | Shards survive that, but an apiserver loses both its routers at once, and every replica still restarts twice |
| Let the supervisor exit and leave its processes | A service manager ends them, and without one nothing starts it again |
| **It runs the new program in its own place** | It keeps its pid and its children. It passes on their pids, and the pipes on which routers beat |

To the catalog that is a crash and a start, which it already survives. Three things needed care:

- **The command line may still say `--init` or `--restore`.** A renewed supervisor ignores those.
- **The machine's own file may have been edited or deleted since.** The old supervisor reads it first, and stays if the new one could not start, or would have other certificates than its processes. `restart` then names it.
- **The new program may fail, and the service manager then ends the processes.** So waves double from one, and have no two machines of one group, lane or the catalog's voters.

Supervisors go last. A bad build has by then shown itself in a bulk replica, where putting the old program back is enough.

Routers beside different apiservers have no client in common, so a wave takes one from each of up to a quarter of those machines. Other routers still go one by one.

| In the controller's simulation, with 3 s for each snapshot | Waves | Time |
|---|--:|--:|
| 84 machines, 137 processes | 81 | 208 s |
| 332 machines, 428 processes | 85 | 211 s |

In [the drill](a-snapshot-just-in-time.md), the ten supervisors took under 2 s together. With 100 real supervisors, TLS and 48 routers on three cores, one `restart` took 142 s.
Its first try was refused: every process ran the new program to ask its version, at each of the command's looks, and some always took over 2 s. A process now remembers the answer for a file.

`TestAnUpgradeRollsUnderLoad…` required `finalize` to refuse old supervisors after a `restart`. `TestSupervisorsTakeANewProgramAndKeepTheirProcesses` now does, of supervisors that cannot be renewed.
