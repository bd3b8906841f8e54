# One live copier

`split` and `migrate` each copied, caught up and compared, and had begun to differ.

| | Split | Import and export | Kept |
|---|---|---|---|
| An election or a write in doubt | Waited, and settled the write with a read | Failed | Split's |
| Pages and writes | One at a time, from the leader | In parallel, from followers | Migrate's |
| Changes | Fetched afterwards, a page at a time | Gathered from the start, up to 8 GiB | Each where it fits |
| A lease that ends meanwhile | Its keys are left out | Cannot happen | Split's |

Gathering is right for etcd, which serves old events more slowly than it takes new writes. For a split it would have held a whole
flood in the command's memory, and its long poll would have added up to a second to the clients' pause. So how to follow belongs to the store: etcd gathers, and a
shard fetches up to 64 MiB at a time. What happens at the fence stays with each caller, since nothing there is alike.

The first export from a striped shard was called off: "took a write in spite of its fence". The check compared revisions, and stripes
spend revisions on writes that they refuse. It now asks for the changes since the fence, and wants none.

The three paged deletes are one too. It has the drill's check that a list stays inside the range that was asked for, which the two that delete real data lacked.

An import of 150,000 keys of 700 bytes on 16 cores, three runs each in turn: 640632b copied them in 1.58 to 1.64 s and verified them in 0.59 to
0.67 s. Today's build took 1.00 to 1.21 s and 0.63 to 0.70 s. Much else has changed in between, so this shows only that the merge cost little or nothing.
