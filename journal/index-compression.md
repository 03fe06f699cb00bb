# Compressed runs

**Problem.** The main job put 1,600 B on the device per write, 370 to 520 of them in three indexes, and [the devices sustain about 0.5 GB/s](device-stalls.md). A fleet's index takes 600 TB of flash.
But CPU time is scarce too, and a lookup should stay one read of 4 KiB. An [earlier estimate](index-latency.md#throughput-of-a-saturated-device) for zstd per block was 17 µs per write, so nothing was built then.

All times are thread CPU time on a busy machine. Only figures within one table compare.

## The codec

`CompressionBenchmark`, the least of eight passes. Tables and dictionaries were trained on other rows than the measured ones. The benchmark's strings are random words of eight bytes from a dictionary of 1,024, which suits symbols of eight bytes
unusually well. So the second data set is real text: 63,642 lines with the name, version, maintainer, description and file of a Debian package.

| Codec; unit | `inventory` values of 191 B: bytes; ns to encode a row | Debian lines of 212 B: bytes; ns | ns to decode for one lookup |
|---|---|---|---|
| LZ4; row | 187; 514 | 176; 681 | 100 to 190 |
| LZ4; 4 KiB | 170; 255 | 122; 378 | 1,000 to 1,400 |
| LZ4; 64 KiB | 132; 348 | 98; 490 | 17,000 to 24,000 |
| zstd 1; 4 KiB | 126; 664 | 90; 827 | 6,400 to 7,400 |
| zstd 1; 64 KiB | 96; 547 | 71; 772 | 56,000 to 79,000 |
| zstd 1 with a dictionary of 32 KiB; row | 105; 1,265 | 80; 1,107 | 340 to 390 |
| The same; 4 KiB | 90; 1,016 | 68; 778 | 6,100 to 8,000 |
| **Symbol table; row** | **79; 435** | **107; 575** | **200 to 330** |

A codec that works per row has two advantages over any block codec. A merge copies values without decoding them, and so does a [copy to a peer](#copies); a row is merged about eight times on a large node. And blocks stay the file's pages, so the
[block index](large-index.md) needs no lengths. That leaves zstd with a dictionary, or a static symbol table, whose idea is from FSST (Boncz, Neumann and Leis, 2020).

I chose the symbol table, because it takes a third to a half of zstd's time. **On real text zstd is a quarter smaller,** so users who are short of flash and not of CPU would prefer it; that is not built.
A zstd dictionary would also keep long fragments of deleted rows. The price is 200 lines of codec of our own, because no Java library offers FSST.

It differs from FSST in two ways. A symbol's code is its hash slot, so a token takes one table access. And a token may use any prefix of its symbol, so 4,096 symbols of one length suffice.

## In the index

`IndexBenchmark` with a quarter of one shard's share of the `memory` profile: 2.5 million keys, 1,200 MiB and 150,000 puts/s. The three versions ran at the same time; the figures are the last 60 s of one run. A write is three puts.

| | Bytes written per put | Per write | Flush CPU per put, ns | Per write, µs | Disk bytes per key |
|---|---|---|---|---|---|
| Format 3 | 177 | 531 | 264 | 0.8 | 376 |
| Format 4, uncompressed: a row's header takes 9 B, not 22, and blocks have no padding | 160 | 479 | 300 | 0.9 | 345 |
| Format 4, compressed | 77 | 231 | 548 | 1.6 | 166 |

In the main job at 400,000 writes/s on 20 million keys, the device then took 1,190 B per write instead of about 1,600, and flushes took 1.86 µs per write instead of 1.0. Those were separate runs, with other changes between them.

**Compression is the default.** It saves a fifth of the device's bytes for about 4% more CPU time, and halves a large node's flash, merges and block indexes. `index.compression=false` is for a node with a disk to spare.
Values that shrink by less than a tenth are stored as they are, at the cost of a sample now and then.

## Copies

The first version decoded each row for a copy, and encoded it again on the receiver. It also divided the range into parts by its compressed size, which made the parts too long; a simulator test found that.
A range now travels with the peer's symbols, and is stored with them. The next merge converts it to the receiver's own.

## What failed

The encoder spends about 1,300 cycles on a row, mostly after mispredicted branches and in the chain from one token's length to the next one's load. None of these beat it on both data sets (median ns per row):

| Encoder | `inventory` | Debian |
|---|---|---|
| The plain loop (kept), in two sessions | 378, 360 | 645, 633 |
| First a bit mask of all matching positions, then the tokens | 707 | 866 |
| No branch, with each high byte escaped alone | 461, and 6% larger | 624 |
| The same on two halves of the row at once | 434, and 10% larger | 547 |
| Four positions per step | 496 | 736 |
| No branch on whether literals precede a match | 354 | 631 |
| A branch for matches of eight bytes | 308 | 680 |

The last is tuned to the benchmark's words, so it was not kept.

Fewer rewrites were not built. A write buffer of 1.5 GiB instead of 1 would save an estimated 8% of the flushed rows, and make a restart replay half as much again.

A later round tried fewer instructions: one store per token and no bounds check on the table; literals written at once; separate loops for matches and misses. They took 1.03 to 1.10 times as long on `inventory`, so the instruction count is not the limit.
The branch for matches of eight bytes was tried again on more real data, in 31 alternating rounds. It took 0.85 times as long on `inventory`, but 0.98 on packages as JSON, 1.03 on file paths and 1.15 on descriptions, and was again not kept.
