# A narrowed list differs from the apiserver's

**Found by** an independent tester, in [one of 11 lists](../checking-changes-of-stripes-and-leaps.md), whose query was not kept.

We compared 32 more with Kubernetes 1.34.3, with odd limits and with selectors on the name and the namespace. One differed: all namespaces, `metadata.namespace` in the selector, and a limit of 2.
There the apiserver's second page repeats its first, and the gateway's pages are right. Another tester found the same case independently. So nothing was changed, and we cannot show that this was the first tester's list.

Our first guess was the opposite, that the gateway's token had the wrong prefix for such a selector. `TestDirect` now compares those lists with one that has no pages.
