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

## What a listed gigabyte costs

Stock clientv3 listed 30,000 pods of 8 to 12 KB again and again for 4 s, through one router and without TLS. All shared three cores of a busy machine. Figures are core-seconds for a GB, of the router and of all replicas, one for each run.
The replicas' figure includes their heartbeats, which for ten stripes is about 0.4.

| | One group | Ten stripes | Ten, with one round for a later page |
|---|---|---|---|
| Pages of 500 | 0.8 + 0.3 | 1.7 + 2.7, 2.0 + 3.3, 2.0 + 3.4 | **1.6 + 1.9, 1.8 + 2.1** |
| Pages of 10,000 | 0.8 + 0.2 | 1.0 + 1.0, 0.9 + 0.9 | 1.1 + 1.1 |
| A stream | 0.8 + 0.3 | 0.9 + 0.7 | |

The router's floor is a write to a socket and one copy to unpack: 57% and 26% of its profile on one group. TLS would add about 0.4. So one group and large pages are near the floor, and small pages on stripes are not.

Their cost was messages. A later page names its revision but is still linearizable, so every stripe confirmed its quorum and asked the ordering group, only to learn that the revision was not compacted.
The frontier says that, so one round now serves, as it does for a first page. The change is below the noise for pages of 10,000.

**Left.** A page of 500 still asks each stripe three times: for the count, for its share of the first megabyte, and for the rest. By calculation it also reads half as much again as it uses, since no stripe's share is known beforehand.
Keeping the stripes' cursors from one page to the next would remove both.
