# R33: a consumer vanished after the bus had lost its tail

Found by a model's checker of clients' records, at f8c14fb, with five replicas under random faults at a load average of 200 to 400. Seen once. **Open.** No fix has been tried, and it has no test.

**How it showed.** A name was retired and registered again, and 1.3 s later every member of the bus lost the tail that had both steps. After the restart the name was registered, and a commit of ID 12,147
was confirmed. The next look, which took 2 s, found no such consumer, though nobody had retired it. From then on nothing held the trim for it. The 51 other promises that the run checked held.

**Suspected cause,** from reading only. To catch up with the copy in `oms-1`, `ConsumerCopy` proposes a `Retire` and then a `Recall`. It proposes both again every 200 ms until they are applied, and that `Retire` does not say
which registration it ends. So a repeat would end the recalled one, and a change of leader could drop the `Recall` that follows.

**What could close it.** One command that replaces a named registration, or no second proposal while one is under way.
