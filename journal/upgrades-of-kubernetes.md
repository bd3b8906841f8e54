# Direct writes through an upgrade of Kubernetes

## The problem

One objection outweighs all other apiservers, and the gateway objected to every emulated release and to every release after 1.37.
So a second 1.34.3 with `--emulated-version=1.33`, which is the first step of a two-step upgrade, switched the gateway to forwarding. Forwarding stores about a tenth of the Events.
Nothing warned beforehand. With the libraries of 1.38, our own comparison of `events.k8s.io` failed too.

## Which releases pass

| Option | Why or why not |
|---|---|
| Drop the list, and trust the tests | They cannot find a new source of rules. 1.36 added two, and both passed `TestDirect` ([gateway-direct.md](gateway-direct.md)) |
| Add 1.38 to the list | No apiserver of 1.38 has run here, and its own plugins, authorizers and validation could not be read. Only its libraries were |
| A switch that accepts any newer release | It would silently accept one more with each upgrade of the gateway |
| **A flag that names the next release** | The operator's word covers one release, and ends with it. A compared release is a valid value too, so the flag need not go before the gateway is upgraded |

An emulated release passes if both it and the program's own pass. Each is a part of what the apiserver does: the gates and served APIs follow the first, and the compiled code the second.
`TestDirect` passed once with 1.34.3 emulating 1.33, beside a gateway that was built with Go 1.27. No other pair was tried.

## The probe as a node

The usual probe writes one plain shape as the gateway's own user. So NodeRestriction never judges it, and stricter validation would not show. An accepted release must also pass `direct/nodeprobe.go`.

- **Real writes, where we had planned dry runs.** A dry run shows no stored bytes. And a dry renewal of a missing Lease is a create, which admission judges by other rules than an update.
  So a made-up node creates its own Lease, renews it and deletes it. Only two shapes are dry runs: a Lease with an owner, which the garbage collector would delete, and an Event in `default`.
- **The most doubtful writes, and not a kubelet's.** The danger is a write that the gateway takes and the apiserver would refuse. So the Event names another node and its pod, and has texts of 2 KiB.
- **Two writes must be refused:** a stale renewal with 409, and the patch of a missing Event with 404. These are the two refusals that the gateway words itself. Only their codes are compared.
- **Not on compared releases.** `TestDirect` has shown more of those, and an operator's policy that refuses a made-up node would stop direct writes that are sound. It runs once for each start of an apiserver, since it tests compiled code.

To test this with a real apiserver, a gateway is linked whose newest compared release is 1.33, so that 1.34.3 is the next one.
An admission policy that lets nodes write only their own Events stands in for a new rule. The usual probe passes it, and this one objects.

It still misses a rule that needs a real node or a real pod, and any source of rules outside `admissionregistration.k8s.io` that no plugin's name shows.

## Two forms of a series

1.38 makes `EventSeries` atomic, so its managed fields have `"f:series":{}` in place of the three parts. That is the only difference that the comparisons found with its libraries.

| Option | Why or why not |
|---|---|
| Choose by `/version` | It needs a table of releases, and a rule for emulation that we could not check |
| **The probe tries both, and the last that matched is written** | The evidence is the bytes themselves. While releases are mixed the form alternates, and either is what one of the apiservers stores |

A stored Event may have the other form. Declining those would forward half of all repeats during the upgrade. Both releases' field managers end with their own form if the patch changes both the count and the time, so the gateway takes just those.

## The check command

`keyspace-gateway check` starts the same clearance on one apiserver, and prints its verdicts. It has no tests of its own, so it cannot disagree with a gateway.
It takes all of the gateway's flags, since an operator has those in one place. Five runs of it, one refused for its flag and one for a closed port, took 3.8 s together on two busy cores.

## The newest libraries in CI

A module can have only one release of `k8s.io/*`, and 1.38 needs Go 1.27. `conformance/newest` has both.

- It runs the tests of `internal/gateway/objects` as those of a dependency, so no comparison is written twice.
- The storage suite's rig and list of cases are one package, which compiles with either release. Only `etcd3.New` and two cases differ in their arguments.
- golangci-lint refuses a module whose Go is newer than the one that built it. So `make lint` builds it a second time. One linter for all would have been built by another Go than that of the code's authors, whose gofmt it enforces.
- On stripes, six cases fail because a conflict names a later revision than the last change's. Kubernetes' cases fail the test that they are given, so no marker can catch them.
  A client in between hides that one difference and reports it as the known bug, and the cases still check the rest. The case with a transaction over five keys is skipped there, since stripes refuse that.

`go.mod` stays at 1.26, so `make build` and `make test` download nothing. `make dist` and the image use 1.27, whose TLS takes ML-DSA keys.

## Dependencies

OpenTelemetry went from 1.45.0 to 1.48.0, for the advisories in its changelog. `x/net` and `x/crypto` were already at the versions to which etcd 3.7.5 moved. No database of vulnerabilities was within reach, so `govulncheck` has not run.
