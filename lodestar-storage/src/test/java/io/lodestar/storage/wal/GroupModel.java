package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The expected content of a group, as an immutable value. */
record GroupModel(
    ByteBuffer hardState,
    long startIndex,
    long startTerm,
    ByteBuffer snapshot,
    List<Entry> entries) {
  static final GroupModel EMPTY =
      new GroupModel(ByteBuffer.allocate(0), 0, 0, ByteBuffer.allocate(0), List.of());

  record Entry(long index, long term, byte type, ByteBuffer payload) {
    static Entry of(WalEntry entry) {
      return new Entry(entry.index(), entry.term(), entry.type(), ByteBuffer.wrap(entry.payload()));
    }
  }

  static GroupModel of(GroupLog group, List<WalEntry> entries) {
    assertThat(group.getLastIndex()).isEqualTo(group.getStartIndex() + entries.size());
    for (WalEntry entry : entries) {
      assertThat(group.getTerm(entry.index())).isEqualTo(entry.term());
    }
    assertThat(group.listControlEntries().stream().map(Entry::of).toList())
        .isEqualTo(entries.stream().filter(entry -> entry.type() != 0).map(Entry::of).toList());
    return new GroupModel(
        ByteBuffer.wrap(group.getHardState()),
        group.getStartIndex(),
        group.getStartTerm(),
        ByteBuffer.wrap(group.getSnapshot()),
        entries.stream().map(Entry::of).toList());
  }

  long getLastIndex() {
    return startIndex + entries.size();
  }

  Entry getEntry(long index) {
    return entries.get((int) (index - startIndex - 1));
  }

  GroupModel withHardState(byte[] newHardState) {
    return new GroupModel(ByteBuffer.wrap(newHardState), startIndex, startTerm, snapshot, entries);
  }

  GroupModel truncate(long fromIndex) {
    var prefix = List.copyOf(entries.subList(0, (int) (fromIndex - startIndex - 1)));
    return new GroupModel(hardState, startIndex, startTerm, snapshot, prefix);
  }

  GroupModel append(WalEntry entry) {
    List<Entry> newEntries = new ArrayList<>(truncate(entry.index()).entries);
    newEntries.add(Entry.of(entry));
    return new GroupModel(hardState, startIndex, startTerm, snapshot, newEntries);
  }

  GroupModel compact(long index, byte[] newSnapshot) {
    long term = index == startIndex ? startTerm : getEntry(index).term();
    var suffix = List.copyOf(entries.subList((int) (index - startIndex), entries.size()));
    return new GroupModel(hardState, index, term, ByteBuffer.wrap(newSnapshot), suffix);
  }

  GroupModel reset(long index, long term, byte[] newSnapshot) {
    return new GroupModel(hardState, index, term, ByteBuffer.wrap(newSnapshot), List.of());
  }
}
