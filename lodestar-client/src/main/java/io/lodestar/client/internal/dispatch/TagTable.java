package io.lodestar.client.internal.dispatch;

import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Assigns tags to unanswered requests. Tags are never reused, so a late response cannot answer
 * another request. A tag whose slot is occupied is skipped, so no two requests collide, and
 * consecutive requests share cache lines, which a hash map would prevent.
 */
final class TagTable<T> {
  private static final int MIN_CAPACITY = 4;

  private List<@Nullable T> requests = List.of();
  private long[] tags = {};
  private int count;
  private long nextTag;

  TagTable() {
    resize(MIN_CAPACITY);
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** Returns the tag of {@code request}. */
  long add(T request) {
    if (2 * ++count > tags.length) {
      resize(2 * tags.length);
    }
    while (requests.get(getSlot(nextTag)) != null) {
      nextTag++;
    }
    put(nextTag, request);
    return nextTag++;
  }

  @Nullable T get(long tag) {
    return tags[getSlot(tag)] == tag ? requests.get(getSlot(tag)) : null;
  }

  @Nullable T remove(long tag) {
    T request = tags[getSlot(tag)] == tag ? requests.set(getSlot(tag), null) : null;
    count -= request == null ? 0 : 1;
    return request;
  }

  /**
   * Removes the requests that match, and returns them by tag. If none is left, it frees the slots.
   */
  Long2ObjectMap<T> removeIf(Predicate<T> condition) {
    Long2ObjectMap<T> removed = new Long2ObjectAVLTreeMap<>();
    for (int slot = 0; count > 0 && slot < tags.length; slot++) {
      T request = requests.get(slot);
      if (request != null && condition.test(request)) {
        removed.put(tags[slot], request);
        requests.set(slot, null);
        count--;
      }
    }
    if (count == 0 && tags.length > MIN_CAPACITY) {
      resize(MIN_CAPACITY);
    }
    return removed;
  }

  /** Tags that differ modulo a capacity also differ modulo twice that. */
  private void resize(int capacity) {
    List<@Nullable T> oldRequests = requests;
    long[] oldTags = tags;
    requests = new ArrayList<>(Collections.nCopies(capacity, null));
    tags = new long[capacity];
    for (int slot = 0; slot < oldTags.length; slot++) {
      T request = oldRequests.get(slot);
      if (request != null) {
        put(oldTags[slot], request);
      }
    }
  }

  private void put(long tag, T request) {
    requests.set(getSlot(tag), request);
    tags[getSlot(tag)] = tag;
  }

  private int getSlot(long tag) {
    return (int) tag & (tags.length - 1);
  }
}
