# Speed of the command line

## Problem

Timing the commands on several row shapes showed a fixed cost as the worst gap: 1.3 s for one `get`, mostly to load 3,600 classes of
picocli, Netty and Jackson.

## Options

Three alternating runs each, on a shared machine:

| Option | One `get` | Added to a build |
|---|---|---|
| Nothing | 1.31–1.37 s | |
| Dynamic class-data archive | 0.85–0.89 s | 3.9 s |
| Ahead-of-time cache (chosen) | 0.60–0.62 s | 8.1 s |

`bin/build` creates the cache from `StartupTraining`, which needs no cluster. Creating it on first use would have put the delay into
an arbitrary command. It takes 35 MB, so only the newest build keeps one. The release archive has none, because a cache fits only
the JVM and the paths that made it.

## Parsing

In `write`, 256 of the input thread's 568 profile samples were in `DateTimeFormatter`, for one timestamp among six columns; JSON
parsing had been the suspect. The usual form now has a parser of its own. Writing 500,000 such rows went from 7.4 to 3.0 s, but that
includes the cache and differing background load, so the parser's own gain is known only from the profile.
