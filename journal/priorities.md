# Priorities

## Problem

A bulk load raised another table's write p99 from 5 to 450 ms, and its lookup p99 from 1 to 49 ms (`workloads/bulk-load.yaml`).

The shard [guessed](admission.md#the-light-client) who must be protected: a connection below 250 kB/s was light, and beside one a controller narrowed the window.
Online clients with thousands of writes a second are not light, so for them the guess never acted. Their writes waited behind up to 6 MiB of the load, and their
index reads behind all of its reads. No rate tells an online service from a bulk job, so the caller now says which it is.

## Design

- A connection declares its priority in its first ping, so a request carries nothing more.
- Low priority has its own credit. In a shared pool its demands would stop the advances to others, and it would make a bucket full for them too.
- Beside other requests, its writes only fill a fixed window of 192 KiB, and wait while normal frames do. It always gets one frame, because a starved import would fail by its timeout.
- It gets one of eight index reads while others wait. With a strict order, a normal write could be stuck in its bucket behind a low one.

The light connections stay, since they protect a client from others that have declared nothing.
