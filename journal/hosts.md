# Hosts that are not like ours

Each fault was found on 0.1.0 by running it on an ordinary host that differed in one setting.

## A clock beyond the certificates

After a jump, links that were open stayed open, and a restarted bus could make none. `status` said only "no answer".

| Option | Verdict |
| --- | --- |
| Name the cause, and stop | One bad time server stops the venue at the next restart |
| Certificates from 1970 to 9999 | Does nothing for existing clusters, and gives up expiry |
| Ignore dates between nodes | Gives up expiry |
| **Distrust a clock that is outside the node's own certificate** | Built. The peer is judged, by the JDK's own checks, as of the day that both were issued |

A node that has been renewed still refuses an expired peer, and so do all clients. `ClockTest` uses certificates that were
issued 1,000 days before and after now. What a wrong clock does to the times of trades is in [the log's time](log-time.md).

## Disks

The JDK refuses a direct write that is not of whole blocks of the file system, and the log assumed 4 KiB. `format` wrote
no log, so it passed. The log now uses the file system's block. On XFS with 16 KiB blocks, on a loop device, a cluster
traded 2,000 requests and restarted on its logs; ZFS was not tried. Falling back to the page cache where direct I/O is
missing was not built: it would be a second write path that nothing else runs, so such a disk is refused by name.

tmpfs has allowed direct I/O since Linux 6.6, so only its type gives it away. A benchmark's cluster is exempt through a
mark in its own folder. A setting in the cluster's file would have been copied into production.

## Other users

A umask in the launcher would miss old folders and other ways of starting a node, and would close users' own output too.
Each folder is closed when it is opened, with the files directly in it. Closing a whole tree was rejected, because a wrong
`data_dir` would then damage the host; for the same reason a folder with the sticky bit is refused.

## The witness

A deleted witness stays mapped, so the node wrote its promises to memory that no restart could find. That is safe, but a
later crash of a whole group would then wait for every member. A thread looks five times a second, and writes a new file
from the current contents under the lock that guards each write.

## Alerts

A group whose members are all down has no series, so `sum(...) == 0` matched nothing. A rule over the last day would go
quiet after a day, and labels in the scrape job would have to be kept by hand. A recording rule that refers to itself
remembers each group for as long as the job is scraped.
