# Any deny rule ended leases that were being kept alive

Found by an independent test of clients. No release had it. With a rule that denied an unused prefix:

- An outage of the event shard ended the default shard's leases, with their keys, if one lease of the stream had ever had an event key.
- With no fault, 1,536 of 3,000 leases of 10 s on one client expired, and all of 20,000.

**Cause.** The fix for [a denied client's keep-alives](denied-client-renews-lease.md) read each lease's keys, in every shard with a copy, in the loop that receives the stream.
So renewals ran one at a time, and any error ended the stream. A rightful refusal did too, and took the client's other leases with it.

**Fix.** The check is gone, and keep-alives are as in 29af93a. Deleted keys are worse than the bug that it closed, which is open again. That file has the other check that was tried.

**Test.** `TestARuleWithAPrefixEndsNoLease`: a stream's renewals are answered beside a lease with a denied key, and while the rule's own shard is down.
