# An Unlock or Proclaim that had timed out ran later

**Found by** two independent tests: a recorded check under cuts, and one of locks under pauses.

**How it showed.** An Unlock timed out. Its client unlocked and locked again elsewhere. The first router then ran the delete, and a rival got the lock.

**Cause.** The services' steps reach the router through a pipe. So the router pinged itself to learn whether the caller still waited, and
the client's cancel crossed the pipe behind the write.

**Fix.** A step names its outer call in a header that only pipes honour. It then has that call's certificate, tie and cancellation, with no message
in between. A clean-up has another header, which lends only the certificate. One pipe now serves all clients of a port, in place of one client for each certificate name.

A step that writes is not cancelled on the pipe itself. The port drops it if the client has gone, and otherwise the call learns its outcome, and can withdraw the key.

**Cost.** These writes now wait for their client's ping, like any other.

**Test.** The rows `unlock`, `lock` and `proclaim` of `TestNoCallThatWasGivenUpLongAgoIsApplied`.
