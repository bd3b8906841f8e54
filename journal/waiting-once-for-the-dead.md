# Waiting once for the dead

**Problem.** A machine that hangs costs whoever asks it a timeout. Commands paid several in a row.

## Commands, with no quorum of voters

A command surveys the supervisors up to a dozen times, and each survey waited again. It now remembers which have hung, and gives those 100 ms once it has a copy of the catalog.
It still waits for one that another names as the leader. Each question runs on in the background, so one that was only slow is forgiven. The 3 s for which most voters may be missing count from the first question.

These are single runs on five machines, with three supervisors paused.

| | Before | After |
|---|--:|--:|
| `backup` | 10.2 s | 5.4 s |
| A refused `cap` or `apply` | 6.1 s | 3.2 and 3.4 s |
| `recover --catalog`; with `--accept-data-loss` | 11.9 s; 16.0 s | 4.2 s; 4.1 s |

## `status`

On 100 separate machines it took 0.86 s for as long as a replaced machine stayed in the file, and up to 2.1 s with a dead voter or relay.
If its survey took over 150 ms, it went by the caller's file, waited for processes that healing had replaced, and then asked all again. It also asked the leader only after the first 16 stores had answered or timed out.
It now asks the leader as soon as anybody names it, and goes by the best copy so far. After a dead relay, it gives the processes only the rest of their time.

That cause is read from the code. On loopback the survey is too quick to show it: 70 machines took 50 ms after the heal, before and after.

## A command that dies

| Seen | Cause | Now |
|---|---|---|
| A `split` whose machine lost power kept its hold, and so kept healing out | The leader writes a byte twice a second, and Linux sends no keep-alives while bytes are unacknowledged | That connection gives up after 15 s. Other admin connections must not, since a backup's reader may pause |
| A split's fence stayed up if its shards were slow or down | Each try to settle it had 2 s, since the controller waited. None was made if the command had given up in good order | The leader settles in the background, whenever a shard is copying and no command has a hold |
