# An empty prefix covers every key

**What happens.** `keyspace export --cut-over --will-restart "$PREFIX"` with the variable unset cuts over past any leased key. A redirected waiter could then pass a lock's holder.

**Cause.** Every key begins with the empty prefix. It is open. To refuse it would cost only those whose leased keys share no prefix, who can repeat the flag.

**Test.** `TestAnEmptyPrefixLetsNoExportPassAWaiter`, which is expected to fail.
