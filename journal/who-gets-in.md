# Who can get in through the gateway

The gateway's HTTP/2 and its relays had been rewritten, and direct writes had gained patches on stored bytes and `events.k8s.io`. A model that wrote none of it
read the code once, for anything by which a caller gains more than at an apiserver. Two suspicions were tested, and both were real.

## A late body passed admission

**Cause.** A framed request was cleared at its head, and its body may follow 90 to 180 s later. So a node could write past whatever had changed meanwhile, though the manual promises 5 s.

**Shown** by `TestDirect/LateBody`, which deletes the namespace between head and body. kube-apiserver 1.34.3 answered 403, and the gateway 201.

**Fix.** The write is cleared again just before it is sent, and otherwise forwarded. The first check stays, since it chooses the gate.
A shorter limit on bodies would only have narrowed the gap. The cost of the second check was not measured.

## One caller's resets failed other nodes' renewals

**Cause.** Relays share connections, and each reset was passed on at once. Go's server queues new requests while the handlers of reset ones run, and ends the connection when four times its limit are queued.
At an apiserver that hurts only the caller. Behind the gateway it took any good certificate.

**Shown** by `TestOneCallersResetsFailNobodyElse`, against a mock apiserver on Go's HTTP/2 server whose handlers are held up. After 1,000 cancelled gets, another node's renewal got 504 in 3 runs of 3.
With the fix it got 200 in 5 of 5. A real apiserver was not tried.

| Option | Verdict |
|---|---|
| Never reset before the answer begins | Every abandoned request would stay at a slow apiserver. Not built |
| Leave a connection after many resets | One caller could force a handshake for each hundred requests. Not built |
| Allow as many early resets as the server allows calls, and put off the rest until their answers begin | Chosen. A request that waits goes on counting against its caller's room |

Requests that go through net/http, such as lists and those with tokens, share other connections and have no such budget. That was not tested. Kubelets' renewals over HTTP/2 do not travel there.

## Read, with nothing found

| Question | Why it holds |
|---|---|
| Forged identity headers | A relay takes only eight named headers, less any that the apiserver believes. The other path strips them. Tokens travel with no certificate |
| Another node's Lease | The name in the path must be the certificate's, and the body must equal the stored bytes but for `renewTime` |
| An expired certificate | Each request's head is checked, and the connection is ended |
| A patch on stored bytes | Only bytes that the gateway wrote go undecoded, and a series' manager has another version, so it is declined |
| One caller's answer reaching another | Stream IDs are never used again, and pooled buffers are copied before the call that lends them returns |
| Unbounded memory | Streams, headers, bodies and a socket's backlog each have a limit |

One count is too low, by reading alone. JSON writes `<` in six bytes, so an unread answer about a 32 KiB Event can hold 192 KiB against a claim of about 70. The caller's quarter of the room still bounds that.
The packages `gate` and `store`, and the probe of stored bytes, were not read.
