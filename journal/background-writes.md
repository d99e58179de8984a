# Writing beside the log

## The problem

A trade waits for four commits, and most of a commit is one write and one flush. Here each takes 40 to 50 us at best, and a whole sync
about 420 us under load. A block trace at 300,000/s showed why: the disk served 20,000 requests a second, one at a time.

| Writer | Requests a second | MB/s |
| --- | --- | --- |
| Nine logs: data | 9,900 | 75 |
| Their inodes, which this journal-less ext4 writes whenever a file's time has changed | 2,100 | 9 |
| Zeroing new log files: data, inode and bitmap, with a flush for each 64 KiB | 1,200 | 34 |
| Three ledgers | 100 | 17 |
| Flushes, as merged by the kernel | 7,600 | |

A snapshot added 256 KiB, its metadata and a flush, as fast as the disk would take them, and then synced up to 240 MB of segments in the
same way. [That cost 2 ms at the median](order-path.md#why-snapshots-cost-so-much), for as long as it lasted.

## What we changed

- Snapshots and new log files are written past the page cache, and synced once, at the end. A piece is one request, not four.
- A snapshot and the syncs of its segments share one pace (`WritePace`). It starts at 100 MB/s and rises by that much every 4 s, so it needs to know no size, and a large
  state still ends in time to bound the replay. It is dropped when somebody waits: for a backup, an operator, a rebuilding follower, or a log
  that has grown to four times its usual size.

In one run of 60 s after the change, a trade's median was 5.7 to 6.8 ms in seconds without a snapshot, about 7 to 7.8 with one, and 8.3 to 8.8 where two or three
overlapped. We did not time the two changes apart, or against the old way within one run.

## Options not taken

| Option | Why not |
| --- | --- |
| Segments past the page cache too | Most die unwritten now. At 3 million/s they would add 270 MB/s |
| A rest in proportion to each write's time | A slow disk would stretch a snapshot without limit |
| Flushing through another, unchanged file, to spare the inode's write | It relies on a flush covering the whole device, which no file system promises |
| Compressing snapshots | 0.2.0 could not install them during an upgrade |

Members of one group take turns, but groups do not, and a turn ends before its segments are synced. That is the next thing to try.
