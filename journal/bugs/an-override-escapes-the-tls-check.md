# An override escaped the check for TLS

**Found by** an independent test of clients. Secrets went from an override's etcd with TLS into a plaintext cluster, without `--insecure`.

**Cause.** Only the main endpoints were looked at.

**Fix.** An import asks whether any endpoint has TLS, and an export whether any has none.

**Test.** `TestEveryEndpointCountsForTLS`.
