# Placement that stays put, with no master

## The problem

Every machine must agree where each process runs, and there is no master to ask. The file should be short, so
placement has to be computed. But any even placement changes when a machine is added, and a replica that
"moves" because a list grew starts empty somewhere else. Two of those in one shard lose its data.

The cluster also needs an ID that is new at every founding and the same on every machine. Otherwise a disk left
from an earlier cluster of the same name would join with equal terms and a different log.

## Options

None of these was a matter of speed, so only the last was built.

| Option | Why not |
|---|---|
| Rendezvous hashing | Moves few replicas, not none, and is uneven at the sizes that matter: 15 replicas on 5 machines |
| Each machine remembers its layout and places around it | A new machine and an operator's laptop have no memory, and would compute something else |
| Pin everything by hand | 3,000 lines for a large cluster |
| An ID hashed from the file | The same after founding again, which is the case that it exists for |
| **`keyspace plan` writes the ID and placement into the file** | Chosen. It costs one command, and the file is then the whole truth |

As a second guard, each machine keeps the file that it last ran, and refuses a new one that would strand keys or move
a replica that the file does not name. That also covers a file with a hand-written `id` and no plan.

## Details that turned out to matter

- The default of five replicas for a critical shard depends on the number of machines, so adding a fifth machine
  would have changed a shard's members. The count now follows the planned entries.
- Ports are pinned one by one. With a block for each process, a router that gained a shard would shift its
  neighbours, and an apiserver's override would reach the wrong port.
- "Critical apart from bulk" ranks below an even share. Above it, ten machines with many event partitions would
  leave five nearly idle.
- Adding a shard is refused even if its prefix is empty, since a file cannot know that.

## Reading the file

Two sample files were rewritten 29 ways each as editors and people save them (byte order marks, CRLF,
tabs, quoted numbers). 35 of the 58 gave the expected result and 23 were refused; none was misread. 14 refusals were
names outside ASCII and 2 were empty files. The other 7 had messages that did not help, such as "found character that
cannot start any token" for a tab, with no line number on line 1. Those messages were rewritten.
