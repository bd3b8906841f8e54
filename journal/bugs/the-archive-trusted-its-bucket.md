# The continuous backup took a bucket for a local disk

**Found by** a review against the behaviour of S3, and then shown with a mock of it.

**How it showed.** One 503 discarded a whole full copy. A download that broke off passed for a damaged file, and one that stalled hung for good. A bucket that demands checksums, as Object Lock does, refused every upload. After a listing of 12 s, `extract` said that the first shard was not being followed.

**Cause.** The client repeats only a body that can seek, sets no deadline on bodies, and sends no checksum unless asked. A listing is no one instant.

**Fix.** Small files are sent from a buffer that can seek, with a checksum. Downloads and listings resume. A connection ends after 20 s without a byte. After a slow listing, each shard's end is listed again. A restarted follower lists only the latest names. The keys' file is read again every 5 s, a denial says if no keys were found, and the image has root certificates.

**Test.** `TestAnArchiveOutlastsABucketsFaults`, `TestAnArchiveThatIsSlowToList`. The image was not built, and neither Amazon's server nor a change of keys was tried.

**Cost.** An MD5 of each upload. Not measured. Instance roles are still not used, and the manual says so.
