package io.lodestar.server.bucket.idempotency;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EntryBuilder;

/** Encodes the records of idempotency keys. */
public final class KeyRecords {
  private KeyRecords() {}

  public static void addKeyResult(EntryBuilder entry, KeyResult result, long stamp) {
    addKeyRecord(entry.getRecords(), Entries.KEY_RESULT, result, stamp);
  }

  public static void addKeyRenewal(EntryBuilder entry, KeyResult result, long stamp) {
    addKeyRecord(entry.getRecords(), Entries.KEY_RENEWAL, result, stamp);
  }

  private static void addKeyRecord(ByteWriter records, int kind, KeyResult result, long stamp) {
    records.writeByte(kind);
    records.writeLong(stamp);
    result.write(records);
  }
}
