package io.lodestar.server.node;

/** Runs one node in this process. */
public final class ServerMain {
  /** The system property that names a file in which the {@link StartupPhase} is kept. */
  public static final String PHASE_FILE_PROPERTY = "lodestar.phaseFile";

  /** The system property that names a process whose exit ends this one. */
  public static final String PARENT_PID_PROPERTY = "lodestar.parentPid";

  private ServerMain() {}
}
