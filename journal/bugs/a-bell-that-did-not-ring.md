# A bell that did not ring

**Found by** the gateway's own tests, under the race detector on four busy cores. One renewal of a lone node got no answer for 60 s, and the next was served at once.

**Cause.** An idle loop looked at its queue, found nothing, and then told its bell to heed the queue. That relied on Linux to ring for input which came between the two steps.
But `EPOLL_CTL_MOD` wakes nobody if the queue is still on the bell's ready list, and it stays there after each wait, since nothing reads the bell. The input then lay unread until the loop's next.

**Fix.** The bell heeds first, and then the loop looks. `TestABellMissesNoInput` echoes bytes for 2 s. It lost one within a quarter of a second in three runs of three, and none in three runs with the fix.
