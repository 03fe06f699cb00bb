# A repeated write is refused after its column's name has passed to another type

Status: fixed.

- **Found by** the model-based test, in seed 900111 on `d7725d98c`.
- **Trigger:** Two columns of unrelated types, there `INT` and `DOUBLE`, swap their names, or a dropped name is added again with another type. A write with an idempotency key has a value that both types accept. One attempt is encoded before its client knows of the change, and another after.
- **Symptom:** The write applies once, but its repetition is refused, because "the idempotency key was already used for a different write".
- **Cause:** The fingerprint hashed a value with the first type of its name only if one type widens to the other.
- **Fix:** It does so for any two types if the value converts there and back exactly. Computing the fingerprint again when the client encodes the write again would only have moved the refusal to a write that applied before the change.
- **Test:** All six cases of `WriteFingerprintsTest.nameThatPassesToAColumnOfAnotherTypeIsNoDifference` failed before the fix.
- **What remains:** If a name has had three types, a value that only the last two accept is still refused when it is repeated across that change. So is a value that the change rounds or spells differently. The refusal has no effect.
