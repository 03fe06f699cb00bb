package io.lodestar.raft;

/** What is known about the disk of a replica, from best to worst. */
public enum DiskState {
  /** The replica is not recovering. */
  CURRENT,

  /** The replica is new, and recovers because it cannot tell whether it replaces a lost one. */
  NEW,

  /** The replica recovers only because its disk has no proof, as after a reboot. */
  UNPROVEN,

  /** A later disk of the node has run, but this one has every log, so an operator may choose it. */
  SUPERSEDED,

  /** The disk is known to be old, empty or damaged. */
  DATA_LOST;

  public DiskState getWorse(DiskState other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
