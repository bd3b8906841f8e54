# A denied prefix that is not UTF-8 failed every `apply`

**Found by** an independent tester. The rule worked, but `apply` said that the routers still allowed what it denies.

**Cause.** Routers report their rules as JSON, whose strings replace such bytes. Backups and recoveries carry rules the same way.

**Fix.** A rule's JSON repeats such a prefix or identity as bytes (`access/json.go`). Other rules are written as before. Older builds ignore the new fields, so with such a rule `apply` fails as it did until the routers are upgraded.

**Test.** `TestJSONKeepsEveryByteOfARule`, which fails without it. **Cost.** Not measured.
