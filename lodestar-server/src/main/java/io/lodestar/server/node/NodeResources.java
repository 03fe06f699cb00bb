package io.lodestar.server.node;

import io.lodestar.core.runtime.Environment;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.wal.Witness;
import java.nio.file.Path;
import java.util.function.Function;

/**
 * Everything through which a node touches the world outside it. The simulator supplies its own.
 *
 * @param witnesses gives the witness of a WAL directory; called on a blocking executor
 */
public record NodeResources(
    Environment environment,
    DiskScheduler diskScheduler,
    Function<Path, Witness> witnesses,
    BlobStore blobs) {}
