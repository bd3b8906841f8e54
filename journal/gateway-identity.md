# Who a caller is, behind the gateway

## The problem

A kubelet sends its Lease and its Events on one TLS connection. To part them, the gateway must end that connection, and the node's certificate ends with it.
The apiserver must still take each caller for the same user, and no write may be applied twice.

## Options

| Option | Verdict |
|---|---|
| Impersonate the caller | The gateway would have to judge a caller's own impersonation, the apiserver authorizes each header on each request, and the audit log names the gateway. Not built |
| Front-proxy headers for all, with tokens reviewed by the gateway | A cache of reviews keeps a revoked token alive. Not built |
| Front-proxy headers for certificates, and tokens untouched on connections with no certificate | Chosen. The gateway decides nothing but whether a certificate holds |

## What the plain version of that gets wrong

These came from reading the apiserver's code, except for the one that a comparison with a real apiserver found.

- **An apiserver may believe other headers than `X-Remote-*`.** A node could send one of those on our trusted connection. The gateway reads their names from
  the ConfigMap `extension-apiserver-authentication`, which is why it needs one RoleBinding. A list of allowed headers would need none, but would change requests that are proxied to pods.
- **An apiserver may believe no headers.** If the cluster's authority signed the proxy's certificate, every node would then be the gateway. So the gateway first asks each apiserver whom it takes a made-up user for.
- **HTTP trims a header's value.** Kubernetes refuses to sign a request for the group `system:masters`, but the same with a space after it is another group. The gateway gives such a certificate 401.
- **A certificate with no common name.** We read the code as treating its holder as anonymous. kube-apiserver 1.34.3 answers 401 once it has front-proxy flags, and now so do we.
- **An apiserver ends an HTTP/2 connection after a 401 or an anonymous request.** One expired token would end the connection that all tokens share. So a token travels alone, on HTTP/1.1,
  until an apiserver has taken it once. A watch would keep that connection for minutes, so its token is first tried on `/api`.

## Never twice

client-go repeats a write after any 5xx that has Retry-After. The gateway therefore gives that header only if no connection could be made, and otherwise 504 without it.
net/http repeats an HTTP/1.1 write that has an `Idempotency-Key`, if a connection that was used before breaks. So no HTTP/1.1 connection to an apiserver is used twice.

A watch whose apiserver has died is ended cleanly, and not reset. client-go resumes after a clean end, and lists again after a reset.

## What it does not do

A caller with no credentials can fill the gateway's connections, as it can an apiserver's. Nodes that use tokens are not known for nodes, so their lists are not paced when they reconnect.
