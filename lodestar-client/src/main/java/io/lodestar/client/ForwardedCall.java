package io.lodestar.client;

/**
 * Another caller's call with an idempotency key, which a node forwards.
 *
 * @param startNanos when the call began, by the monotonic clock of the forwarding client
 * @param isRepetitionOnly whether the write may only get a stored result. With an unknown key, it
 *     then fails with {@link ErrorCode#INVALID_ARGUMENT} and leaves the key unused.
 */
public record ForwardedCall(String callerName, long startNanos, boolean isRepetitionOnly) {}
