# Silence is not a cut: the roll call

**Problem.** A router said that it could not reach a leader after 350 ms without a word from it, and the shard moved its leadership. `TestSlowNetworkKeepsItsLeader`, whose bytes take 300 to 600 ms,
failed one run in ten on that, and a drill on starved cores had eight such handovers in a minute. Each holds writes for up to an election timeout, which on such machines is 2.4 s.
Two earlier patches (silence counts only while another replica is heard; an idle router may not complain) treated symptoms, and the second broke idle routers.

**The cause** was a verdict from one clock reading. Three different things look like 350 ms of silence: a slow network, a router that has had no core to read with, and a leader that has had none to write with.
The followers' election timeout had long since learnt to wait out the first and third. The complaint went round it.

| Option | Verdict |
|---|---|
| Raise the 350 ms | A real cut must cost under 600 ms |
| Let it learn from silences that ended well, as the election timeout does | A cut that heals is such a silence, so each cut would slow the next. The first stall still moves the leader. Not built |
| Ask the kernel whether bytes wait unread | Exact for a starved router, but Linux only, and no help with the other two. Not built |
| The leader ignores complaints from a router that it hears | Wrong for a cut in one direction |
| **Count round trips, not time** | Chosen |

Once a replica is overdue, the router calls every replica, one call at a time each and 25 ms apart. It complains when all that it still hears have answered four calls and the missing one none.
A slow network or a starved router stretches the four calls by just as much as it stretches the silence, with nothing to learn or to fade. A starved *leader* beside prompt followers is not covered
by that, so each answer also says how far the follower's election timeout stands above its minimum, and the last call must come that much later. The rules about a paused housekeeper and about hearing another replica went.

| | bf0414c | Roll call |
|---|---|---|
| `TestSlowNetworkKeepsItsLeader` | Failed about 1 in 10 | Passed 20 of 20 |
| Gap when the leader is cut from the routers, worst of five | 403 ms (of three, earlier) | 369 ms |
| The drill with 1,000 nodes, the cluster and 60 spinning processes on two cores: handovers for routers | 8 | 0 |
| The same with 250: handovers for routers; lease leaders elected after the start | 6; 7 | 1; 0 |

Each drill ran once, for 55 s. The one handover was of the pods, at niceness 5, two seconds after the spinning began and before any timeout had grown. No node was declared dead with either build, so
**the run that lost 79 nodes was not reproduced**, and its cause stays unproven. With 250 spinners both stored every renewal that the generator sent; it was too late to send 105 of 6,300 with the old build and 996 with the new. Other work shared those cores.

**A wrong test.** The first model of a slow network also let the delay fall from 2 s to 6 ms at once. One link was then stuck behind a late frame for seconds while the others were prompt, and the router complained, rightly.
The model now only slows down. In a real cluster the followers' timeouts are still high at such a moment.
