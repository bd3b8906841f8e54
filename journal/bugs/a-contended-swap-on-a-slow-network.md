# A contended swap can time out on a slow network

**Open.** `TestSlowNetworkKeepsItsLeader` fails about one run in thirty. It failed in the whole suite on fc4a5772. The test is unchanged.

**How it shows.** Every message takes 300 to 600 ms. One write in the five seconds that must be free of errors gets `request timed out`, after 7 s. In both logs that we have, it is a swap of a key that several clients fight over.

**It is not new.** Runs side by side, on busy cores:

| Build | Runs | Failed |
|---|--:|---|
| b198b54d | 41 | 1, with `too many requests` |
| 47aa449c | 6 | 0 |
| fc4a5772, with the run in the whole suite | 54 | 2, timed out |

Those counts cannot tell the builds apart, and their slowest puts are spread alike, from 3 to 7 s. Another 36 runs never began, since my script had removed their directories.

**Two wrong guesses.** First the stamps that a machine's routers had just begun to share. Then lists, since a write counts as starving only after ten of those have overtaken it, which is 10 s here.
Eight runs with a write starving after half a second looked little better. A trace of each attempt then showed that no list had overtaken any write.

**Cause, by that trace and the code.** No attempt took over 2.1 s, so the rest of the time is a read's. Such a swap can be overtaken by a get of its key, for 1.1 s. It is sent again and fails its comparison, for 2.1 s.
[A read must then answer it](failed-swap-does-not-settle.md), for 2 s, and that read may first wait up to 2 s for another contender's reservation. The sum is just over the 7 s that a router gives a call. No single failed call was traced from end to end.

**A cure that was not built.** The leader could mark the key as read when a swap's comparison fails, and answer once the writes behind it have run. That would save the second trip, and halve every conflict's time. It changes how reads settle writes, so it needs the simulation and a record of calls.
