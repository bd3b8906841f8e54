# Repeated wide Txns slow an export

**Found by** an independent test of exports. **Open**, with no marked test.

**How it showed.** 100 Txns of 64 new keys, each made 34 times, took an export 18 to 21 s in three runs on a busy machine. Before version puts shared the ordered turns, it took 6 to 8 s. No order, value or version was wrong.

**Cause.** `asTurns` does not bound a turn's width, so puts that ran side by side become commits in a row.

**Why the change stays.** Without it, 170 new keys a second that were each put three times had an export refused. A fix to try: leave wide turns to the parallel puts.
