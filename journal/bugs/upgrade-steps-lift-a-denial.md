# The upgrade's steps lifted a denial

Found by an independent test of the operator's tools. The machines' own files had a blank field, and an exception that `apply` had since removed. The new `host` refuses a blank field,
so step 2 of the changelog had them mended. The old supervisor, still running, took the whole saved list, and the new one took that for the cluster's rules.

**Cause.** The order of the steps. 29af93a [takes any save for an edit](comment-undoes-a-shut-out.md), and overwrites the machine's only record of the applied rules. This build cannot tell that from an edit that was meant.

**Fix.** A machine's own file is not mended under the old supervisor. One that is saved while that is stopped is joined to the cluster's rules, which [could bring a denial back](an-upgrade-keeps-old-rules.md). Static pods had no steps for a change of protocol, and now stop together.

**Test.** `TestAnEarlierBuildsDirectoryKeepsItsRules` has the file that is saved while the machine is stopped. Both orders were run once from 29af93a on three machines, the pods' with plain processes and no kubelet,
and the denial held. Saving the files under the old supervisor still lifts it.
