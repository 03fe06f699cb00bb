# Credentials

## Problem

Permissions are checked on every write and lookup, and those must keep working without the controller.

## Options

| Option | For | Against |
|---|---|---|
| Users and grants in the controller | Changes and revocation take effect without a restart | More replicated state, commands and bootstrap rules; a node needs current metadata to admit anyone |
| Grants signed into the certificate or token (chosen) | No server state; one check per connection, then a list scan per request | A change needs a new credential; revocation needs a [replicated list](revocations.md) |

Only the second was built. TLS is negotiated on the acceptor's thread, and the connection then moves to its shard, so that a burst of
handshakes delays no lookup. It uses the JDK's provider, whose cost is within the noise of a shared VM ([figures](earlier-runs.md#the-cost-of-tls)); a
native provider was not tried.

## Expiry

Credentials were at first checked only in the handshake, so a client with an expired token kept writing. A timer per connection now closes it, which adds nothing
to a request. That alone would have stopped every long-running client at its expiry, so clients reload their credentials when they connect.

## File modes

Setting the umask in the launcher would miss other launchers and the files of earlier releases, so each file is created with its mode. A start
restricts only the names that Lodestar creates, because `--dir .` or a mount point can hold other files.

## HTTP idempotency keys

A key is a session whose id is a hash of the caller's name and the key, so it works on any node. The cost is one session per key until it
expires, which limits a bucket to about 160 keyed writes per second by default.

| A key is reused for a different write | Result |
|---|---|
| The body is ignored (built first) | The second write is answered `applied`, with the first one's offset, and is lost. |
| The body is part of the session id | A retry that differs in a timestamp decrements twice. |
| The session stores a fingerprint of the write (chosen) | The second write is rejected. It costs one byte in every other run and session record. |

A hash of the encoded write is not enough: an upsert's encoding grows when a column is added, so a retry across that change would be
rejected although it had applied. The fingerprint leaves null slots out.
