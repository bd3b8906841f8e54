# Lists were dropped as unread while the client read at its link's rate

**Found by** an independent test of clients. One connection behind 100 Mbit/s asked for 2,000 pages of 200 KB, beside another client's small lists, and over half failed.

**Cause.** Each reply was judged by itself. Replies take turns of 16 KiB, so among 2,000 each stood still for over a second. The port's own rule of 15 to 30 s had the same mistake.

**Fix.** A reply whose own window is open moves whenever its connection does. Both rules use that one measure.

**Test.** `TestAReplyThatAwaitsItsTurnMovesWithItsConnection`.

**Cost.** A slow reader keeps its list memory for longer. Modest flows still have 128 MiB beyond it.
