# The load generator's threads and CPU

## Problem

The generator must decode every change 40 times, and still send each request within a fraction of the 3 ms limit on lookups. It used
about 35 µs of CPU per write, with one event loop per client and per reader, separate sender threads, and one thread per reader
and table: about 160 threads. Every block of changes woke half of them at once, and the senders waited behind them.

## Changes

**Columns without unpredictable branches.** Whether an update changed a column, and the length of a string, both caused a
mispredicted branch per value. `ColumnValues` lists old values apart, and strings of 8 to 64 bytes are hashed with overlapping
words. Thread CPU time to decompress, locate and digest one change, medians of three alternating processes:

| Reader | Before | After |
|---|---|---|
| 12 columns | 253, 280, 288 ns | 212, 209, 205 ns |
| 4 columns | 86, 89, 89 ns | 64, 69, 67 ns |
