# Refusals that are not read exhaust the gateway's memory

**Found by** an independent tester. With a limit of 256 MiB, 60 connections with an untrusted certificate and a window of one byte took the gateway to about 1 GiB.

**Cause.** A 401 took no room, yet its handler waited for the caller to take the body, and its stream kept the request's. A failing `/readyz` did the same.

**Fix.** Every request takes its room first. The only answer without room is the 429, which has no body and so never waits. The same load then peaked at 254 MiB, in one run.
`TestRefusalsThatAreNotReadTakeRoom` shows it.

**Cost.** While the strangers' room is full, a bad certificate gets 429 in place of 401.
