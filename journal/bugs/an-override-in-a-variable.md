# An import believed `none` though the apiserver's pod took its overrides from a variable

**Found by** an independent tester, also with 22ef8551. With `--etcd-servers-overrides=$(O)` in the pod, the copy succeeded without the Secrets' etcd.

**Cause.** An item that could not be parsed counted as one that the apiservers ignore.

**Fix.** A variable there shows that there is another etcd, so an import that names none is refused. We do not look the value up, since it can come from a shell or a file.
With several other etcds, a partly wrong flag remains [a known issue](a-forgotten-override.md).

**Test.** `TestAnImportRefusesNoOverridesIfAnApiserversPodTakesThemFromAVariable` fails without it. **Cost.** A pod whose variable is empty must lose the flag first.
