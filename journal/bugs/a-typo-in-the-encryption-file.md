# A typo in the encryption file stopped direct writes

**Found by** an independent tester, on fa530fa4.

**Seen.** Step 1 of a rotation added a second key whose secret was too short. The apiserver kept its last file. The gateway dropped its good key and forwarded everything, so with no apiserver a renewal got 503. Every gateway gets the same file, so all would do that at once.

**Cause.** Only a file that did not parse was an error. One that the library refused became a configuration whose keys all fail, and that replaced the last. Such a configuration exists so that a gateway with blank secrets can start and forward.

**Fix.** At a reload, a file that the library refuses replaces only another that it had refused.

I first meant to keep the last file only if it had a key, for fear of writing in the clear. But an apiserver keeps a file with no key just the same, and the probe objects within 5 s if the two differ.

**That fix was incomplete,** as a second tester showed. The library was asked only if the file encrypted Events or Leases. A capital in the resource's name, or `identity` moved first beside a short secret, hid the resource, so the file was taken and the key dropped.
Such a file is now held to the library's rules too, but for blank secrets, which the manual allows. One of the library's errors, for two providers in one entry, quotes their secrets, so we leave that value out.

A third tester got past that with `Identity:` for `identity:`, and with a wrong `apiVersion`: our parser ignored both. The file is now read by the same strict decoder as at an apiserver.

**Tests.** `TestAFileThatTheLibraryRefusesLeavesTheLastKey` and `TestASlipThatHidesTheResourceLeavesTheLastKey`. **Cost.** None.
