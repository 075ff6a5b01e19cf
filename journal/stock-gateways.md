# A base on a stock gateway

A base spoke only to our simulator, by a protocol of our own. Any bought LoRa gateway speaks
Semtech's UDP protocol, so the base now does too ([how to use it](../docs/hardware.md#gateways)).

## Telling the time from the gateway's counter

The counter can be read only on an uplink, and each uplink waits up to 10 ms for the forwarder's next
poll. Sensors take their time from the base, so its error should be well under their guard times.
`python -m benchmarks.gateway_clock` (at commit 6e7f6ee) gives the error in ms, as median and 99th percentile, for a
counter that drifts by 2 ppm:

| estimate | 3 uplinks a round | 10 | 60 |
| --- | --- | --- | --- |
| the latest uplink | 5.2, 39 | 5.3, 37 | 5.0, 32 |
| a running minimum that leaks 5 ppm | 2.2, 7.9 | 1.2, 4.5 | 1.0, 2.0 |
| **the lower convex hull of two hours** | 0.56, 4.3 | 0.18, 1.2 | 0.08, 0.28 |

The hull wins because it learns the drift, and uplinks come in one burst a round. The delays are a
model's and not a gateway's. With GPS none of this is needed.

The first version's node did not cope without GPS. In the last nine of 18 rounds, 20 sensors heard 35
frames from their base, against 89 directly and 89 through a gateway with GPS. The second design
does cope. At 55e9c92, with 600 sensors and two bases in rounds 12 to 35, it heard 99.5% directly,
99.5% with GPS, 99.1% without, and 99.5% when 5% of datagrams were lost as well.

**The model takes no time to compute, and a real base does.** It solves sums in the thread that
keeps its timers, and has about 60 ms to spare before a frame is too late for the gateway. In 72
rounds of `storm`, on a busy server, 3% of solves took over 50 ms (456 at worst), and so did 3% of
the closings that precede a base's acknowledgement (113 at worst). The journal's writes come on top.
The remedy is to close the round some seconds before the acknowledgement, and to solve in another
thread. That is not done.

## Before the first uplink

A base that waits for an uplink to learn the counter, and sensors that wait for a base to learn the
time, would wait for ever. So until then frames go as "immediate", 80 ms ahead by the computer's
clock. We thought of finding the counter by bisection on the TOO_EARLY and TOO_LATE refusals, but
every probe that is accepted is also sent.

## A wrong guess

We expected the forwarder to refuse any timestamp from before its restart. It accepts whatever is up
to 512 s ahead of its new counter, and in the model three frames in a row went 220 s late. A restart
normally shows as a new source port, and the base acts on that. Where a relay hides the port, nothing
shows until the next uplink, and that remains a limit.

## Why the simulated field keeps its own link

We wanted one link, so that every live test would exercise it. But in Semtech's protocol the server
owns the timer and must answer within 57 ms of the site's time. At 60 times real speed that is under
a millisecond, with an `fsync` inside it, and a field host that falls behind has no way to say so.
Adding lockstep and signatures would have made it a private protocol again, and bypassed the very
parts that need testing. This is by arithmetic; it was not built. Both links drive the same `Node`.

That link could be replayed: a recorded START reset a base. Each call now quotes a nonce from the
base's last reply, which is good for one call. A rising call number would not have been enough,
because a base that restarts forgets the last one.
