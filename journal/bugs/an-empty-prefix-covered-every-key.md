# An empty prefix covered every key

**Found by** the independent check of export's new refusals.

**What happened.** `export --cut-over --will-restart "$PREFIX"`, with that variable unset, waived the guard for every leased key.

**Fix.** The empty prefix is refused before anything is copied. An operator who means all keys names their prefixes, such as `/`.

**Test.** `TestAnEmptyPrefixLetsNoExportPassAWaiter`.
