# Listing stripes

**Problem.** On separate machines, 16 apiservers took 270 s or more to list 2.4 million pods of 10 KB from three stripes, while every machine was mostly idle. Some lists outlasted the history, and began again.

**Cause.** A page of a striped shard asked every stripe for its share of one megabyte, and only the merged page said where the next began. So a client's page of 10,000 pods was 114 round trips in series.
One group foretells where its pages will be cut, and [has six read at once](large-reads.md).

| Option | Verdict |
|---|---|
| Foretell the merged pages' cuts from a list of keys alone | Each key is read twice, and on 100 stripes a request still brings one pod. Not built |
| Larger pages, of a megabyte from each stripe | A third of the round trips, but still nothing overlaps. Not built |
| **A cursor for each stripe, which reads ahead** | Kept. 12 MiB are asked for at once, however many stripes there are |

The first page is read as before. It has the count and the revision, and most lists end with it. The cursors begin only if the lists' memory has room to spare, so a storm of lists behaves as before.
A list with a limit reads ahead only for the share of it that a stripe is likely to have. If the stripes change meanwhile, the list drops its cursors and goes on from its last key.

This is 200 MB through clientv3 over loopback, where a round trip costs least. The store had three busy cores. Each figure is the mean of three lists, in ms.

| | Three stripes before | After | One group |
|---|---|---|---|
| Pages of 10,000 | 519, 518 | 386, 414, 384 | 383 |
| Pages of 500 | 634, 716 | 531, 763, 634 | 554 |
| A stream | 228, 314 | 166, 207, 228 | 199 |

Lists of values of 300 bytes did not change beyond the noise.
