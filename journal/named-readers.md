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
| Withhold the last byte until the pipe is empty, and wait until that is read too (chosen) | A consumer that reads again has finished its earlier lines. No timing is involved. |
