package io.lodestar.server.shard;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.ChangelogListener;
import java.util.ArrayList;
import java.util.List;

/** Passes each event to several listeners, in the order in which they were added. */
final class ChangelogListeners implements ChangelogListener {
  private final List<ChangelogListener> listeners = new ArrayList<>();

  void add(ChangelogListener listener) {
    listeners.add(listener);
  }

  @Override
  public void onOpen(Changelog changelog) {
    listeners.forEach(listener -> listener.onOpen(changelog));
  }

  @Override
  public void onChanges(Changelog changelog, ChangeBatch batch) {
    for (int index = 0; index < listeners.size(); index++) {
      listeners.get(index).onChanges(changelog, batch);
    }
  }

  @Override
  public void onLearnerCommitted(Changelog changelog) {
    listeners.forEach(listener -> listener.onLearnerCommitted(changelog));
  }

  @Override
  public void onLeadershipChange(Changelog changelog) {
    listeners.forEach(listener -> listener.onLeadershipChange(changelog));
  }

  @Override
  public void onHistoryConflict(Changelog changelog) {
    listeners.forEach(listener -> listener.onHistoryConflict(changelog));
  }

  @Override
  public void onDrop(Changelog changelog) {
    listeners.forEach(listener -> listener.onDrop(changelog));
  }

  @Override
  public void onClose(Changelog changelog) {
    listeners.forEach(listener -> listener.onClose(changelog));
  }
}
