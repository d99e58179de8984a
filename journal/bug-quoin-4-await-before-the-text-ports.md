# quoin-4: `await` returned before a gateway's FIX and WebSocket ports were open

Found on real processes by a model that tested the clients and connectors.

**How it showed.** On a busy host, a connection right after `await gateway-1` was refused in 5 rounds of 6, for 22 to 86 ms.

**Cause.** The binary port gives the status, and is opened first.

**Fix.** Until the other ports are open, the status says that the gateway waits for them. Opening them first would have delayed binary traders.

**Test.** `AwaitTest.aGatewayIsReadyOnlyWithAllItsPortsOpen`. The bug is a race. The test failed in its one run without the fix.
