# How a deposed publisher is fenced

## The problem

A leader can be frozen with results in its socket, and wake after its successor has published the same IDs. A follower
that takes over has applied input whose output nobody sent. SGX closed for a day in July 2016 after a cutover dropped some
clearing messages and doubled others.

## What others do

This is from a survey of public documents, most read only in part.

| System | Fence | Why it is not enough here |
| --- | --- | --- |
| Aeron Cluster | None for output. A follower's sends are discarded | Output of committed input is lost at failover |
| LMAX | Standbys discard output | The same |
| Nasdaq MoldUDP64 | Numbered messages and a resend server | Assumes one transmitter |
| NATS JetStream | An append names the tail it expects | Checks position, not authority |
| Pulsar, Kafka | A producer epoch | Epochs follow order of arrival, so a woken leader that reconnects wins |
| BookKeeper | The successor persists a fence on a quorum, then reads the tail | The model that we follow |
| Chubby | The receiver checks a lock generation | The same idea, for one request |

## The choice

The fence is replicated state of the receiver, and its value is the publisher's own Raft term. Committing it returns the
tail in the same step. Every append is checked against both the fence and the tail, in the log. The term stops a stale
writer, and the chain stops gaps and duplicates; neither does the other's job.

- **The tail carries a running checksum over messages.** A checksum over blocks would depend on how each node happened to
  cut them. Messages are therefore self-contained, not delta-coded, which costs a few bytes each and lets any node cut
  a block anywhere. The checksum at the trim point goes into the trim entry.
- **Any doubt ends in a new fence.** There is no resend path: a timeout, a refusal or a new leader at the receiver all
  restart from the fence, so the rare path is the one that every start-up runs.
- **The same publisher carries orders to matching and receipts back.** An acknowledgement on the orders link would have
  been lost with either leader, and a resting order has no result to carry it. Receipts skip the bus, so that orders are
  still answered during a bus outage.
- **Safety never rests on a clock.** Stepping down on losing a majority only shortens the time in which a cut-off
  leader can deliver results that are already committed, and those are the ones its successor would send.

A segment is written whole and once, and a lost one is a hole that the same subscription protocol fills from a peer. An
installed snapshot is just a buffer with one large hole. Shipping the leader's segment files with the snapshot was
simpler to describe, but would have copied its damage too, and needed a second mechanism for repair.

The [Spin model](recovery-model.md) breaks without the fence, with the tail read before it, with a trim that follows
publishing instead of consumption, and with a snapshot that is valid before its buffers are synced.
