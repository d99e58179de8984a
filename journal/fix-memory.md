# What a text connection may hold

Every limit of a FIX session was for one session alone: 10,000 finished requests, 100,000 open ones, 65,536 unconfirmed
messages, 8 MiB unread. Nothing added them up. Well-behaved sessions ran a gateway out of heap at about 240, and filled
order management's notes at about 1,600 accounts. One count of connections served both ports, logged on or not.

## History

Nearly all of a well-behaved session is history: finished orders, kept to catch a repeated ClOrdID and to answer status
requests.

| Option | Against |
| --- | --- |
| Keep fewer | Breaks the promise of 10,000 for everyone, on a venue that has room |
| Keep only a hash of each ClOrdID | A resent order that had filled could only be called rejected |
| Look each ClOrdID up in order management | A round trip before every order |
| **Compressed pages of 256, with sorted hashes, which shrink when room is short** | A hit on an old order inflates a page |

The first three were reasoned about, not built. Each session below finished 10,000 IOC orders with ClOrdIDs of about 15
characters and stayed connected. The heap is the live heap by `jcmd GC.class_histogram`, as the growth for each session.

| | Objects, a note each (36ad1e7) | Pages (b5ffc4b) |
| --- | --- | --- |
| Heap for each session | 4.2 MiB | 0.37 MiB, with the connection |
| Gateway of 128 MiB | Out of memory after 24 sessions | 48 sessions in 39 MiB; no more were tried |
| Gateway of 1,024 MiB | | 320 sessions in 142 MiB; no more were tried |
| Notes for each account | About 2.6 MB, from 4 GiB over 1,600 | 0.27 MB by `kestrel capacity`; about 10 kB when room is short |

The gateway's CPU time for the first 160,000 orders was 20.2 s and 20.6 s, once each on a busy machine.

Finished tickets are packed as soon as there are 256. Confirmed messages are packed on a timer, because a busy session
forgets most of them within that time.

## Shares

Packing only moves the limit, so each thing that can grow also draws on a pool. A holder may have a floor and a quarter
of what is free, as a switch divides its buffers. That needs no list of holders, only one counter for all loops, and
nobody is disconnected, which would set off cancel-on-disconnect. History may not touch the last quarter, so it always
yields to open orders.

Order management cannot tell which notes are history. It reports its free room with each save, and the gateway sheds.
An account that stays away keeps what it had, so those who come when the group is full get less until it returns.

Rejects and status replies cannot wait for a confirmation as reports do, since the confirmation comes behind the messages
that cause them. They are dropped from the store first. 0.1.0 dropped the oldest message, which could be a fill.

A logon replays the 256 reports that its predecessor may have sent ahead, whatever is unconfirmed, so a trader who never
confirmed could grow by logging on again and again. A session that is full now says so in its checkpoint, and sends
nothing ahead of it.

## When the notes are full

The floor of 32 KiB held even when the group had no room for it. With `note_bytes` at 500,000 and 120 sessions that each
sent five orders a round, no order was rejected: the saves were refused, and all 120 sessions were closed by the third round.

| Option | Against |
| --- | --- |
| Order management sets a floor aside for each session | Gigabytes for 40,000 accounts, nearly all unused |
| Undo a refused save, and reject its orders | Later requests would need new numbers, and reports that went ahead cannot be undone |
| Wait and save again | A confirmation needs a TestRequest, which needs a save, so all could wait for good |
| **Stop orders at the capacity, and leave the reserve to reports and cancels** | No proof: enough fills at once can still use up the reserve |

Only the last was built. A session learns of the room only from its own saves, so it may have one unsaved request for each
256 KiB that is free, and at least one. In the same run none was closed, 2,125 orders were accepted and the rest rejected,
20 of 20 cancels worked, and the most that was seen in use was 555,106 bytes of the 625,000.

## A burst from a crowd

400 WebSocket traders that each sent 10,000 orders at once ran a gateway of 1,024 MiB out of heap, with 43 orders accepted.
One read at a time was meant to bound what waits, but reading was only turned off in the connection's own turn. A cycle
reads 256 sockets and serves for 2 ms, so a connection was read hundreds of times before that turn came, and each message
was parsed at once into a map.

Reading now stops inside the read that passes 4 KiB, and messages wait as text. Stopping after every read would be simpler,
but costs a light trader two system calls for each message. The same crowd now has its orders accepted. Netty reads a
socket to its end once the peer has closed it, paused or not, so beyond 256 KiB the rest is dropped and the connection ends.

## Work in one turn

QuickFIX/J answers a ResendRequest in one call, which could parse 131,072 messages on the loop. The store now gives it
nothing, its gap fill is dropped, and `Resend` sends a page a turn. Sessions are decoded on a worker.

## Ports

Refusing newcomers when a port is full lets idle sockets lock it. A newcomer now ousts the oldest socket that has shown no
key, from the host that has the most of them, so a flood mostly ousts itself. A trader on the flooding host must log on
before half a port's worth of newer sockets arrive.

A wrong guess: Netty's WebSocket handler asks for another read after each ping, so a peer that never reads its pongs
seemed able to queue them without limit. A gate against that was written. Its test passed without it, and 0.1.0 also stops
reading after 12 MiB, because the extra read is asked for only during a read. The gate was removed.
