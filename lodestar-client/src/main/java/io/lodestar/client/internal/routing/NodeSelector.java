package io.lodestar.client.internal.routing;

import io.lodestar.core.runtime.Address;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Chooses the node for control calls: the same one while it answers, else the next known one. */
final class NodeSelector {
  /** The configured servers come first, so that clients spread as they were configured. */
  private final List<Address> addresses;

  private final Set<Address> knownAddresses;
  private int preferredIndex;
  private boolean everAnswered;

  NodeSelector(List<Address> seeds) {
    addresses = new ArrayList<>(seeds);
    knownAddresses = new HashSet<>(seeds);
  }

  void addAddress(Address address) {
    if (knownAddresses.add(address)) {
      addresses.add(address);
    }
  }

  int getNodeCount() {
    return addresses.size();
  }

  int getPreferredIndex() {
    return preferredIndex;
  }

  Address getAddress(int index) {
    return addresses.get(index % addresses.size());
  }

  /** Returns whether any node has answered this client. */
  boolean hasEverAnswered() {
    return everAnswered;
  }

  void recordAnswer(int index) {
    everAnswered = true;
    preferredIndex = index % addresses.size();
  }

  void preferNextNode() {
    preferredIndex = (preferredIndex + 1) % addresses.size();
  }
}
