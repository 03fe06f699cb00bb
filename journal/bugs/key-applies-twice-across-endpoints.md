# An idempotency key applies twice across `write` and `multi-write`

Status: ended. Outcome: right.

- **Symptom:** One increment with one `Idempotency-Key` applied twice if it was sent to `write` and then, as an array of one, to `multi-write`.
- **Cause:** `multi-write` appended each element's index to the key, also 0.
- **Fix:** The first element has the key itself, so it is a repetition or a mismatch. Release 0.3.0 stored that element under the key with its index, also for keys that state a time. The node therefore first sends that form as an untimed key, which can find a result but never applies a write, and sends the key itself only if there is none.
- **Rejected:** The key itself without that request. A UUIDv7 that 0.3.0 had stored would apply again after the upgrade.
- **Cost:** A keyed `multi-write` has one more round trip to one leader, without a log entry and with its own timeout. It was not measured.
- **Limits:** A write that moves to another index has another key. A result that 0.3.0 stored for `multi-write` is found only through `multi-write`, as in that release.
- **Test:** `HttpRepetitionIT.keyAppliesOnceAcrossWriteAndMultiWrite` fails without the fix. `StoredKeysIT` repeats a stored UUIDv7.
