# An outage of a KMS makes every gateway unready

**Found by** an independent tester, who stopped the KMS plugin for Secrets. The gateway failed its `/readyz` and stopped writing directly, while the apiserver still took renewals.

**Cause.** Only the store's checks were taken to fail at all apiservers together.

**Fix.** The checks of KMS plugins now count as those do: they rank an apiserver, and do not make it unready. They are excluded by name, and not read from the answer, since one that hangs would leave no answer.
`TestAFaultOfAKMSLeavesTheGatewayReady` shows it. It costs nothing.
