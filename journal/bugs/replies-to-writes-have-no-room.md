# Replies to writes, and a list's later pages, had no bound of their own

**Found by** a review, and known since the last release. A client that reads none of its failed swaps' large values could fill a router up to its port's 1 to 2 GiB. A list's later page could wait for ever.

**Cause.** Only reads asked for room, and a write that has run cannot be refused.

**Fix.** A write that its shard has quoted at over 64 KiB waits for that much room before it is sent, by level and flow, and holds it until its reply is read.
It has 256 MiB of its own for each shard, so that a storm of lists gets no write refused. A later page waits 2 minutes, twice kube-apiserver's time for a whole request.

**Tests.** `TestWritesWaitForRoomForTheirReplies`, `TestALaterPageIsRefusedInTheEnd`. The first try at the former stalled the whole connection, on which no write runs at all, since its client cannot show that it still waits.

**Still so.** A reply of up to twice its request's size is not quoted, and only the port's limit bounds it, as it does the requests.
