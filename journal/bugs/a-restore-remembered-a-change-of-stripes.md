# A restored shard remembered a change of stripes, and refused the next

**Found by** an independent tester.

**How it showed.** A backup from the middle of a change of stripes was restored with a newly planned file. A later change of its stripes never ended.

**Cause.** Editions are numbered by the generation, which the new file begins again. A shard without stripes is copied as it is, with the number that it had used up.

**Fix.** If the file's generation is below the backup's, such a shard is loaded, and rebuilt if it has planned an edition.

**Test.** `TestABackupFromAChangeOfStripesRestoresIntoANewFile`.

**Cost.** Such a restore loads each shard once more, one at a time. A restore with the backup's file, or a later one, does not. Not measured.
