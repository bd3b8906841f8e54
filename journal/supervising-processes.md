# Supervising processes that anyone may start

## The problem

The command-line contract lets a script kill any process and run its `argv` by hand. `status` must then show the new
pid, a second copy must refuse to start, and `up` must stop that process although it is not its child. `up` may also
be killed, and leave its children behind.

## Who is running

| Option | Verdict |
|---|---|
| The supervisor answers `status` | It does not know hand-started processes, and may be dead or paused |
| Pid files | Stale after SIGKILL, and after a reboot the pid is somebody else's, whom `up` would signal |
| Ask each process | A paused one does not answer, and that is when a script needs its pid |
| **A POSIX record lock, and `F_GETLK` to ask who holds it** | Chosen. The kernel keeps it true, for paused processes too, on Linux and macOS |

A killed process keeps its lock until its memory has been freed, so a new copy waits up to 2 s before it refuses.

Children outlive a killed supervisor, since a supervisor's crash should not be an outage. The next one stops them and
starts afresh. Adopting them would save a restart, but would keep paused processes paused and old settings in force.
A cluster inside the drill is different: its processes die with the drill.

## Founding

Founding twice is the dangerous mistake: a founded replica claims to have lost nothing. So `up` founds only a directory
with no `cluster.yaml` and no data, and `host --init` is an error on a used directory, which keeps it out of service
files. It also asks the peers whether the shard has run. A marker file tells an interrupted founding, which is thrown
away, from data whose `cluster.yaml` was deleted, which is left alone.

## A wrong first version

A second SIGINT or SIGTERM at first ended any command at once, as is usual. But Ctrl-C reaches a replica twice, from the
terminal and from `up`, so it would have died in the middle of handing over. `timeout` also signals twice, which would
have killed `up` and left its processes. Servers now ignore further signals; every stop is bounded by SIGKILL after 4 s.
This was found by reading, not by a test.
