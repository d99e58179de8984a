# A session's first order lost its deadline while there was no leader

Found by a model that tested a real cluster: an order was filled 1,228 ms after its deadline.

A gateway passes deadlines on only once a leader has told its time, since a restored group may be under rules that would skip them. A session
asked that at its first request, and of the present leader. So one that had not yet traded dropped its deadlines during an election, just when they matter.

It now asks whether any leader has told its time since the session's login was sent. `DeadlinesTest` crashes order management before a first order.
