package io.lodestar.server.bucket.ttl;

import java.util.List;

/**
 * The keys of all rows that may have a version from a range's start to {@code endOffset}. Further
 * keys do no harm, since the leader checks each row's version.
 */
public record ExpiryCandidates(List<byte[]> keys, long endOffset) {}
