# An old namespace passes a webhook by

**Found by** an independent reader, who asked how a stored object differs from the one that an apiserver serves. No release had the bug.

**Cause.** The gateway had begun to [read the rules from the store](../renewals-without-apiservers.md), with a decoder that applies no defaults. An apiserver gives each namespace the label `kubernetes.io/metadata.name` as it reads it.
A namespace that was last written before Kubernetes 1.21 is stored without that label. So a webhook or policy that selects it by name matched at the apiservers, and the gateway went on writing its Events directly.

**Fix.** The gateway adds the label too. It already takes a missing selector to match everything, and we know of no other default in the fields that it reads.

**Test.** `TestANamespaceThatIsStoredWithoutItsNameLabelStillMatchesAWebhook`.
We also put such a namespace into a running store once. With the fix the gateway forwarded its Event, and an apiserver of 1.34 refused that by a policy that selects the label.
