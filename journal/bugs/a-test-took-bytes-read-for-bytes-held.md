# A test took bytes read for bytes held

**What happened.** `TestClientsThatDoNotReadAreNotRead` failed in 42 of 60 runs on two busy cores. With a budget of 1 MiB, the server read up to 27 MB from ten clients that read nothing, and the test allowed 7 MiB.

**A wrong guess.** We thought that connections which arrive one by one each get a larger share. That sums to 3 MiB at most.

**Cause.** The test was wrong. A connection that is over its share has its calls refused, and a refusal is far shorter than the call. So the server reads on, and holds almost nothing more.
In 20 runs it read 2.5 to 23 MB, and always held 1.9 to 2.3 MB.

**Fix.** The test now drains the sockets, and counts the replies against the same 7 MiB. With the budget taken out it fails, at 11 MB.
That alone was weaker: it passed with the lowered limit on output taken out, where the server read all 42 MB. So a third part sends small calls with no budget left, and fails without that limit.
