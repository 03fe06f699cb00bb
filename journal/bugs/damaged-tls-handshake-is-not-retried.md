# A damaged TLS handshake ended a stream

Status: fixed.

**Found** by an independent tester (a model) of the core. One flipped bit in the header of the server's first record ended a stream with "the server has no TLS".

**Cause.** Every failure of a TLS handshake but a timeout counted as permanent, for streams, calls and the check of the seeds.

**Fix.** Only what damage cannot cause is permanent: a certificate that either side refuses, or the plaintext notice of a Lodestar server.
A server with TLS took a damaged first record for plaintext and sent that notice too; it now closes the connection.

**Tests.** `TlsTransportTest.damagedHandshakeIsRetriable` fails in both directions without the fix. The reproduction passes.

**Cost.** A client with credentials that is pointed at another kind of server retries until its timeout, as one without them does.
