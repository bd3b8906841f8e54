# Roles in certificates, and rotation

## The problem

A client's certificate must not open a peer's or an administrator's port. Operators already have etcd's certificates,
and must be able to replace an authority without a restart.

## Telling roles apart

| Option | Verdict |
|---|---|
| An authority for each role, as etcd allows | Three bundles to rotate, and the usual installation has one, which silently makes every client a peer |
| Extended key usage | Has no "administrator", and many client certificates also allow server use |
| **An organizational unit, or a list of common names** | Chosen. A certificate with neither is a client's, so the default is the least privilege |

A fourth role, monitor, was added when it became clear that Prometheus would otherwise hold a certificate that can
force a recovery. A pattern of `*` for peers is refused.

## Rotation

Go's `ClientCAs` and `RootCAs` are fixed once a listener has its config. `GetConfigForClient` solves that for servers only,
and discards whatever the caller set, such as HTTP/2's protocol name. So both sides verify the chain in
`VerifyConnection`, against the bundle of that moment. It also runs on resumed sessions, which the test checks:
a session ticket does not outlast its authority.

Files are read by a timer, not in the handshake, so that a stalled disk cannot stall connections. Three findings shaped the check:

- `AppendCertsFromPEM` accepts a bundle that is cut in the middle of its second certificate. We refuse it.
- Dropping the old authority before replacing one's own certificate would cut a machine off. A process verifies its own
  certificate against the new bundle, and keeps the old files if that fails.
- A client's pair copied over a machine's is a valid pair. A change of role is refused.

Peers do not check each other's host names. Each holds all the data anyway, and a machine can then change its address
without a new certificate. Connections that are open are not checked again, and the manual says so.
