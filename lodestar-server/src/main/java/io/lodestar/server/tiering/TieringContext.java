package io.lodestar.server.tiering;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.context.ControllerClient;
import java.util.concurrent.Executor;

/**
 * What the tiering of all tables on a node shares.
 *
 * @param loop the control loop
 * @param executor encodes and uploads
 * @param fileBytes the encoded size of the changes from which a file is written early
 */
record TieringContext(
    int nodeId,
    EventLoop loop,
    ControllerClient controller,
    Executor executor,
    JobQueue jobs,
    long intervalNanos,
    long fileBytes) {}
