# Who may move a named reader, and when

## Owners

Any caller with the read permission could commit under any name, and the name's service then missed changes. A new
permission per reader would have needed new credentials for everybody, so the first committer owns the name instead. Administrators
can delete or reassign a reader but not commit to it, because `changes --reader` by an operator is the likeliest accident.

Giving a reader without an owner to its next committer would have left the fault open once per reader. Such a reader is refused instead,
with the command that assigns it, unless the caller is an administrator or has the reader's name.

## Pipes

`changes --reader r | head -1` committed everything that it had written.

| Option | Result |
|---|---|
| Commit only after a successful flush | A write succeeds as long as it fits into the pipe's 64 KiB. |
| Wait until the pipe is empty (`FIONREAD`) | `head` reads a whole buffer, and discards all but a line. |
| Then wait a moment, and check that the consumer is still there | A race against the consumer's exit. |
| Withhold the last byte until the pipe is empty, and wait until that is read too (release 0.3.0) | A consumer that reads again has finished its earlier lines. It still lost changes in `\| sort \| head -1`. |
| The caller states it: `--commit printed` or `--commit none` (chosen) | Nothing is inferred, and the native calls that inspected pipes are gone. |

## Generations

An edit carried the registry's version from just before it was sent. That stopped delayed copies of one call, but a stale worker fetched
a fresh version and rewound the reader, and an HTTP client had no version at all.

| Option | Result |
|---|---|
| Each resumed stream starts a generation | Workers of different buckets would fence each other, and so would a look with `--commit none`. |
| A generation per bucket | The same look fences a worker, and a position grows by a number per bucket. |
| Ignore a lower commit | A program that rewinds with a commit, as 0.3.0 allowed, would silently not rewind. |
| Allow a lower commit with a flag, for Kafka's `seek` | A delayed earlier commit would undo that rewind and skip changes. |
| One generation per reader, started only explicitly; a lower commit fails (chosen) | A stale worker that nobody has fenced can only advance over changes that it has processed. |

The generation is an element of the position, so a program that resumes a reader and commits `getPositions()`, or sends a position line back over HTTP, is
fenced without a change. A commit is now one controller call instead of two. A deleted name keeps its generation, or a late commit would create the reader again.
