# A folder that was set aside could stay for ever

**Found by** a review of the code.

**How it showed.** A supervisor deletes a moved replica's files slowly, and reads its proof of the removal from those files. If it died partway, the rest could never be proven. A damaged log stayed too, with no word.
The test shows the half-deleted state. I did not kill a real supervisor in it.

**Fix.** The folder is renamed to `dropped.*` before its first file goes. A log that cannot be read still stays, and the supervisor's log now names the folder.

**Test.** `TestAHalfDeletedFolderNeedsNoProof`.

**Cost.** A rename and a sync for each folder.
