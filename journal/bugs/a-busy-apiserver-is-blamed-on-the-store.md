# A busy apiserver is blamed on the store

**Found by** someone who tried the gateway as an operator would. In a flood, with the store well, it logged that an apiserver was not ready because of "its checks of the store or a KMS".

**Cause.** The gateway asks for all of an apiserver's checks, and 50 ms later for those that need no store. Each has a second. If only the second passed, it blamed the store or a KMS.
An apiserver that is short of CPU answers both in about a second, and the longer one, which also began earlier, is the one that times out.

**Fix.** A timeout says nothing of the store if the apiserver's own checks took over 100 ms, and nor does a 429. The gateway then logs `the apiserver is busy`. A 500 is still the store's or a KMS's, and so is a timeout beside quick own checks.
The apiserver's rank is as before: one that answers all its checks in time is still preferred.

We also read every reason that the clearance gives for forwarding. None names the store or a KMS for an apiserver's silence.

**Test.** `TestABusyAPIServerIsNoFaultOfTheStore` has the four cases. It tests the judgement alone: the probe's clock runs in a goroutine of the whole process, which a fake clock cannot hold, and real times would make it flaky.
