package io.lodestar.server.history.commit;

import io.lodestar.history.blob.RequestCount;
import java.util.List;

/** What a node's maintenance tasks have written since its start, and all its blob requests. */
public record MaintenanceTotals(
    long compactedFileCount, long baseCount, List<RequestCount> blobRequests) {}
