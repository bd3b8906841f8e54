# An apiserver that restarted quickly gave a node 403

**Found** by an independent tester, who killed one of two apiservers and started it at once. Nine of a node's lists and watches were forbidden in 13 restarts, and none in 12 with a second's wait.

**Cause.** The gateway knew of [a start](refusals-of-ill-informed-apiservers.md#it-has-yet-to-read-its-roles) only from a dial or a probe that was refused or cut. A quiet gateway made none before the new process listened.

**Fix.** The probes always have a connection open, and its end is now such a sign too (`upstream/starting.go`). A probe that passes ends only a start that began before it was sent.

| Option | Why not |
|---|---|
| Doubt each 403 on a connection that is newer than the last good probe | Each stranger's request and each `exec` has a new connection, so their true refusals would become 503s |
| Count a connection that is closed in good order | An apiserver with `--goaway-chance` does that all the time |

**Cost.** If something between the two cuts that connection, 403s are doubted until the next probe, half a second later at most.

**Test.** `TestAQuickRestartsRefusalIsNotPassedOn`, which got 403 before.
