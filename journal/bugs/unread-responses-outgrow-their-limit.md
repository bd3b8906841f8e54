# Unread watch responses took gigabytes, where 128 MiB is stated

**Found by** an independent tester of heavy loads.

**How it showed.** One Txn of 1.4 MB, over two prefixes in turn, took 4.1 GiB with 3,000 stalled watchers of one prefix. 150 watchers that each left 200 kB of a range delete unread took 3.3 GiB, of which 20 MB was counted.

**Cause.** Each stream copied the parts under 128 KiB, however large its message. It kept a larger part as a slice of its page, and counted only the slice.

**Fix.** A message that leaves 128 KiB waiting keeps all of its parts. A page over twice the size of the message counts in full: once for the port, and for each connection that holds it. The limit then ends stalled streams.

**Not chosen.** Holding every connection back while the port is over its limit: sound watchers would wait behind stalled ones.

**What is left.** A stream keeps 24 bytes for each part. By reading, a revision of very many tiny events that alternate between ranges still costs each stalled stream that much, until it is ended.

**Test.** `TestALargeMessageOfSmallPartsIsNotCopied`, `TestPinnedMemoryCountsOnceAndEndsStalledStreams` and `TestASmallPartOfAPageCountsAsAllOfIt`.

**Cost.** Not measured against 22ef8551. More pages are left to the collector and not used again.

**Rerun.** The router took 111 MiB and 729 MiB, in one run of each.
