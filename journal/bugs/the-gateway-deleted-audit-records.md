# The gateway deleted audit records that its apiservers keep

**Found by** a review of outside software, and shown by an independent tester on fa530fa4.

**Seen.** With the same flags, kube-apiserver 1.34.3 kept all of 2,400 records and the gateway about 1,800. No metric counted the loss.

**Cause.** The gateway took its defaults from k8s.io/apiserver 0.37, which keeps 100 files for 366 days. 1.34.3 keeps all. A flood fills 100 files in minutes.

**Fix.** Both defaults are 0, which keeps all. A full disk is then the limit, and that loss is counted and has an alert.

**Test.** `TestOldLogsAreDeletedOnlyByAFlag`. **Cost.** An operator who relied on the old default must now give `--audit-log-maxbackup`.
