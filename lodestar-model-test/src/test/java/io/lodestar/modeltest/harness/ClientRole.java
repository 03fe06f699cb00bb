package io.lodestar.modeltest.harness;

/** Each role has its own client, so that no kind of request refreshes the schema for another. */
public enum ClientRole {
  ADMIN,
  WRITE,
  LOOKUP,
  BUCKET_KEY_LOOKUP,
  STREAM,
  FOLLOW,
  SCAN
}
