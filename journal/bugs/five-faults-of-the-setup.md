# Five faults in setting up the gateway and a backup

**Found by** following the manual as an operator would.

## A long URL broke the connection

A label selector of 69 KB is one HPACK string over the limit of 64 KiB. The decoder gave up, which ended the connection with all its watches, and kubectl reported only a broken connection.

Raising the limit to the apiserver's 1 MiB would let each connection hold twice the 512 KiB that it is budgeted, so the limit stays. The request now gets 431.
After such a string the decoder's table is unknown, so the gateway sends GOAWAY, refuses later streams unread, and finishes those under way. Headers that are too large only in sum get 431 and keep their connection.

**Test.** `TestFramesGetTheirAnswers`.

## The setup locked out an existing front proxy

`--requestheader-client-ca-file` takes one file, so the printed flags replaced the authority that the apiservers had. No command of ours can see their flags.
`keyspace certs gateway --front-proxy-ca` now signs with the existing authority, and both commands say how to keep it. An operator who reads neither can still lock it out.

**Test.** `TestGatewayCertsUseAnExistingAuthorityOfFrontProxies`.

## An authority's key had to be on the machine

For a `.crt` with no `.key`, which is how kubeadm marks an external authority, the command now writes requests to sign. It keeps an existing key, or a renewal would break the certificate in use until the new one came back.

**Test.** `TestGatewayCertsAreRequestedOfAuthoritiesThatAreKeptElsewhere`.

## HAProxy's plain check got 403

A plaintext port on loopback refuses other host names, to keep web pages out. `option httpchk` sends no name at all, which no browser does, so that now passes.

**Test.** `TestAWebPageCannotReachLoopbackUnderItsOwnName`.

## Pruning freed nothing in a versioned bucket

A delete that names no version only adds a marker. Deleting the versions would need more rights, fail under Object Lock, and remove the protection for which the bucket has them.
So the follower names the lifecycle rule that is needed, each time it prunes, until it finds one. It learns of versioning from the answers to its own writes, which needs no further right. It was tested against a mock, and not against Amazon's S3.

**Test.** `TestAVersionedBucketNeedsARuleThatExpiresOldVersions`, `TestAFollowerSaysWhatRuleAVersionedBucketNeeds`.
