# A renewal kept the managed fields that it cleared

**Found by** an independent tester, who compared thousands of odd requests with an apiserver's answers, on fa530fa4.

**Seen.** A renewal in JSON with `"managedFields": []` clears them at an apiserver. The gateway kept them. Kubelets never send that.

**Cause.** An empty list was taken for a missing one. Our comparisons build requests from Go values, whose encoder leaves an empty list out.

**Fix.** Only a missing list stands for the stored one. An empty one no longer matches the stored bytes, so the write is forwarded. Protobuf cannot say "empty".

**Test.** `TestARenewalWithAnEmptyListOfManagersIsDeclined`. **Cost.** None.
