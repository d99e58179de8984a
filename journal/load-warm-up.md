# Warming the load generator

In a cold start trades waited 1 to 3 s, and the generator itself sent up to 0.5 to 1.4 s late. Waits count from when a
request was due, so that much of the figure was not the cluster's.

| Option | Why not |
| --- | --- |
| Send the cluster requests that it refuses, or queries | It warms the gateways, and a refusal uses up a request number |
| Run the lanes in the simulator, as replicas rehearse | The code for real sockets would stay cold |
| Subtract the lag | A late generator also spreads the burst that the cluster should have met |

So each lane first plays the start of its tape over loopback to a stand-in in its own process, which has keys of its own.
That takes 60,000 requests in 1.8 s, or as many as the tape has, so short tests pay next to nothing. `--in-order` has no
clock, and skips it.

`-XX:+PrintCompilation` on `RehearsalTest` shows the path of a request and of its answer in the optimising compiler by the
end. On that busy machine the methods that run once a turn had not got there. TLS and the recorder's reading of the bus
are not rehearsed.
