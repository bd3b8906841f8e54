# A crowd of TLS handshakes stalled renewals

**Found by** an independent tester of heavy loads.

**How it showed.** When 10,000 clients connected to a lease router at once, renewals on an open connection had a p99 of 2 s.

**Cause.** Each accepted socket began its handshake at once, so calls waited behind thousands of goroutines.

**Fix.** A port lets handshakes compute on half of the router's threads. One that waits for its peer holds no place. The gateway had this already, so its code moved to `wire/greeting`, and both use it.

**Test.** `TestHandshakesTakeFewThreadsAndSilentClientsNone`.

**Cost.** Not measured against 22ef8551. On an idle router, a crowd may take twice as long to connect.

**Rerun.** On four cores of a busy machine the renewals' p99 was 65 ms. An earlier run, which shared those cores with builds and tests, failed with 138 ms.
