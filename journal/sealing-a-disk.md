# A clean stop seals the disk, so a reboot does not need every machine

**Problem.** A rebooted replica has no witness, so it votes only after a leader's welcome or every replica's report
([why](distrusting-restarted-disks.md)). With one machine of three dead, a planned reboot of a second took every shard down until the dead
one returned, or until `recover` made every client relist. etcd is back in 0.1 s because it trusts the disk. We want that without the trust:
a copy of the disk, put back later, must never vote as if it were current.

## The mechanism

A proven replica R that is asked to stop hands over, and asks its peers on other machines for a token. Each that answers (a *keeper*) draws one and keeps it in memory.
If R and its keepers K are a quorum, R leaves Raft for good, and after its last append writes K and the tokens' sum into its log. Any later append, vote or proof removes that seal.

A keeper tells its token to the first later start of R that asks it for a report, and to no other. It drops its tokens when it learns of a leader in a new term, when a change of members or
a snapshot reaches its log, when it changes history, and of course when it restarts.

A start that finds a seal is silent. It is proven if **all** of K tell it tokens with that sum. If its witness vouches for it, it is proven once **one** of K has answered at all. The old ways stay open.

## The argument

*Claim.* If a start of R is proven by a seal, R has sent no vote or acknowledgement that the sealed disk lacks.

The start that sealed sent none: it steps nothing once the seal is queued, and the seal is written after every earlier job. A sum names one sealed image, since tokens are drawn for one stop.
So suppose some start S between that one and this one took part in Raft, and take the first. It left the silent stage in one of these ways, and each destroyed a token of K first, so all of K cannot confirm the seal now.

1. *By this seal, or by its witness.* A witness vouches only for the newest disk, which is the sealed one, since S is the first to take part. So a keeper answered S, and tells no other start.
   (An earlier seal cannot serve S: by the claim for that seal, since the start that made this one took part after it.)
2. *By all replicas' reports.* Every keeper answered S.
3. *By a welcome.* The leader heard S, then won a term, then committed in it on a quorum Q without R. There are n − 1 other voters, |K| ≥ q − 1 and |Q| ≥ q, and 2q > n, so a keeper is in Q. It learnt of a leader that was
   elected after its token was drawn, and dropped the token before it acknowledged. This holds if S had an empty or older disk and knew nothing of K.
4. *By the operator.* `vouch` [waits until a token is gone](bugs/a-seal-worked-twice.md). `recover` is outside the claim: it changes the history, and a token counts only within the seal's, so what remains is a keeper
   that missed the whole recovery and then meets the sealed copy.

Case 3 counts on one set of voters. R seals, and a keeper gives a token, only with the same number of voters, no learner, and no unapplied change in its log. The first step of any later change is committed without R, so by a keeper,
which either had it already and refused, or dropped its token on getting it. Starts of R do not overlap, and answers carry the start's random nonce, so late and doubled messages can only destroy tokens.

## Options

| Option | Verdict |
|---|---|
| A flag on the disk that says "stopped cleanly" | A machine's snapshot is most often taken just then, and has the flag |
| Keepers store the token on disk | A keeper's own old disk would bring a used token back. In memory, forgetting is the safe failure |
| R draws the token and sends it | A late copy of that message would plant a used token again |
| Drop tokens on any new term | A keeper may already be in the term that a later leader wins. It must be a new *leader* |
| Let a witness overrule the seal | R would write with a peer that was down at the stop while K is cut off. Put the copy back, and R with K is a quorum that lacks those writes. `TestASealOpensOnlyOnce` plays this |

**The price** is that last row. A replica that was stopped cleanly while a peer was down waits, even without a reboot, for one of the peers that were up. If those have all died and the other has returned, it needs
`keyspace vouch`. With every peer up at the stop, any quorum has a keeper and nothing is lost. Replicas on one machine never seal. Two machines that reboot *together* with the third dead still wait, since the keeper forgot.

## Evidence

The simulation stops replicas cleanly, copies the sealed disk, and puts it back at random among all its other faults, with one, three and five replicas and during growth. Beside the checks on answers, it fails at once if a replica
trusts a disk that ends before one that it had been proven with. Scripted runs cover a bare quorum of three and of five, with each way back in.

To see whether those tests could fail, each rule was broken in turn. The runs of all faults caught one break of four, in 2 seeds of 600, and the scripts two more. So `TestOldSealsMeetChangingPeers` draws only the faults that matter.
Of its first 300 seeds, none fails as the code stands, and these fail without a rule:

| Break | Seeds that fail |
|---|---|
| A keeper tells its token to every start | 39 |
| One keeper's token is enough | 27 |
| A witness overrules the seal | 1 |
| A new leader drops no tokens | 1 |
