# Monitoring answers while HTTP requests pile up

## Problem

With two of three nodes down, every HTTP lookup on the third waits 30 s for a leader. At 200 lookups/s that needs 6,000 slots, and a node with 1 GiB of heap has 896.
A handler kept its slot after its client had left, and only `/health` was exempt from the limit. So the status page and the metrics failed just when an operator needed them.

## Options

| Option | Result |
|---|---|
| End a request when its connection's input ends | Rejected: a client that closes only its output sends the same FIN, and still reads the response. |
| Interrupt the handler's thread | Rejected: an interrupt closes any file channel that the thread is reading. |
| **End it only while over half of the slots are in use** | Chosen. A waiting handler checks that every 250 ms. It closes the connection first, so a write that may still apply is never reported as refused. |
| **Slots that only monitoring may use** | Chosen too, since clients that wait for the whole 30 s abandon nothing. |

## Measurements

`bin/time-monitoring --duration 30`, one run each, on a busy machine:

| Build | The lookups' timeout | `/`, `/status` and `/metrics` with status 200 | Lookups refused for lack of a slot |
|---|---|---|---|
| Before | 1 s | 5 of 30 each | 5,104 of 6,000 |
| After | 1 s | All | None |
| After | 40 s, so only the reserved slots help | All | Not counted: a missing leader gives status 503 too |

Without a controller, `/status` takes up to 4.8 s and `/metrics` up to 1.5 s, before and after. Requests that describe a table, list tables or use the Iceberg catalog still hold their slots until their timeout.
