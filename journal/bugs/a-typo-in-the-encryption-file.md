# A typo in the encryption file stopped direct writes

**Found by** an independent tester, on fa530fa4.

**Seen.** Step 1 of a rotation added a second key whose secret was too short. The apiserver kept its last file. The gateway dropped its good key and forwarded everything, so with no apiserver a renewal got 503. Every gateway gets the same file, so all would do that at once.

**Cause.** Only a file that did not parse was an error. One that the library refused became a configuration whose keys all fail, and that replaced the last. Such a configuration exists so that a gateway with blank secrets can start and forward.

**Fix.** At a reload, a file that the library refuses replaces only another that it had refused.

I first meant to keep the last file only if it had a key, for fear of writing in the clear. But an apiserver keeps a file with no key just the same, and the probe objects within 5 s if the two differ.

**Test.** `TestAFileThatTheLibraryRefusesLeavesTheLastKey`. **Cost.** None.
