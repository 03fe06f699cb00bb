package io.lodestar.storage.wal;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.sun.security.auth.module.UnixSystem;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.security.PrivateFiles;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The synced position of a WAL, in a file on tmpfs. It survives a process restart but is in no
 * backup of the data directory, so it tells a restarted node whether its disk is current.
 */
public final class Witness {
  record State(long startId, long position) {}

  private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final String OWNER_PREFIX = "owner";
  private static final int VERSION = 1;
  private static final int SIZE = 28;
  private static final State DATA_LOSS = new State(Long.MIN_VALUE, Long.MAX_VALUE);

  private final Disk disk;
  private final Path path;
  private final StartList starts;

  /** Where release 0.2.0 kept this witness. Other nodes may have used that file too. */
  private final @Nullable Witness legacy;

  /** The file that names the owner's last witness, whatever the path of its WAL was. */
  private final @Nullable Path ownerFile;

  /** If set, no file is accessed, and the witness is always absent. */
  private final boolean disabled;

  /** A copy of this witness that is named by the {@link WalId}, and so is found from any path. */
  private @Nullable Witness copyById;

  /** The end of the last client's write that any copy of the WAL has synced, at any path. */
  private @Nullable Witness lastClientWrite;

  /** Until the first client's write, the record of {@link #hasClientWriteSinceUpgrade}. */
  private @Nullable Witness writeSinceUpgrade;

  private volatile long appendedClientWritePosition;
  private long witnessedClientWritePosition;
  private volatile @Nullable ParticipationList participation;
  private @Nullable State lastState;
  private @Nullable DiskFile file;
  private boolean revoked;

  /** Keeps the witness in {@code path}, which must not be backed up or restored. */
  public Witness(Disk disk, Path path) {
    this(disk, path, null, null, /* disabled= */ false);
  }

  private Witness(
      Disk disk, Path path, @Nullable Witness legacy, @Nullable Path ownerFile, boolean disabled) {
    this.ownerFile = ownerFile;
    this.disabled = disabled;
    this.disk = disk;
    this.path = path;
    this.legacy = legacy;
    starts = new StartList(disk, path.resolveSibling(path.getFileName() + "-starts"));
  }

  /**
   * Returns the witness whose name also has these ids. Containers can share {@code /dev/shm} while
   * the same path names a different WAL in each.
   *
   * @param walNumber distinguishes the WALs of one node
   */
  public Witness withOwner(UUID clusterId, int nodeId, int walNumber) {
    String suffix = "-" + clusterId + "-" + nodeId;
    return new Witness(
        disk,
        path.resolveSibling(path.getFileName() + suffix),
        this,
        path.resolveSibling(OWNER_PREFIX + suffix + "-" + walNumber),
        disabled);
  }

  /**
   * Returns the witness of {@code walDirectory} in {@code /dev/shm}. Where that is unusable, the
   * witness is disabled, which is safe: every restart counts as a reboot.
   */
  public static Witness openDefault(Path walDirectory) {
    try {
      return new Witness(new LocalDisk(), getDefaultPath(walDirectory));
    } catch (IOException | UnsupportedOperationException e) {
      LOG.warn("No WAL witness, so replicas will recover from their peers after a restart", e);
      return new Witness(new LocalDisk(), SHARED_MEMORY, null, null, /* disabled= */ true);
    }
  }

  /** Deletes the witnesses of {@code walDirectory} of every owner, as a reboot does. */
  public static void deleteDefault(Path walDirectory) throws IOException {
    Path path = getDefaultPath(walDirectory);
    String name = path.getFileName().toString();
    for (String deletedName : deleteFiles(path.resolveSibling(""), name + "*")) {
      if (!deletedName.equals(name)) {
        deleteFiles(
            path.resolveSibling(""), OWNER_PREFIX + deletedName.substring(name.length()) + "-*");
      }
    }
  }

  @CanIgnoreReturnValue
  private static List<String> deleteFiles(Path directory, String glob) throws IOException {
    List<String> names = new ArrayList<>();
    try (var files = Files.newDirectoryStream(directory, glob)) {
      for (Path file : files) {
        Files.deleteIfExists(file);
        names.add(file.getFileName().toString());
      }
    }
    return names;
  }

  /** Returns the file that {@link #openDefault} uses, after creating its private directory. */
  private static Path getDefaultPath(Path walDirectory) throws IOException {
    if (!Files.isDirectory(SHARED_MEMORY)) {
      throw new IOException(SHARED_MEMORY + " does not exist");
    }
    long userId = new UnixSystem().getUid();
    Path directory = SHARED_MEMORY.resolve("lodestar-" + userId);
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    var ownerId = (Number) Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS);
    if (ownerId.longValue() != userId) {
      throw new IOException(directory + " belongs to user " + ownerId + ", not to " + userId);
    }
    PrivateFiles.restrictDirectory(directory, ".*", Runnable::run);
    String name = walDirectory.toAbsolutePath().normalize().toString();
    return directory.resolve(Hashing.sha256().hashString(name, StandardCharsets.UTF_8).toString());
  }

  /** Takes over the file of release 0.2.0, if it names a start of this WAL. */
  synchronized void migrateLegacyFile(LongPredicate isOwnStartId) throws IOException {
    State state = legacy == null ? null : legacy.read();
    if (legacy == null || state == null) {
      return;
    }
    // After a rollback to that release, its file is the newer one.
    if (isOwnStartId.test(state.startId())) {
      disk.renameFile(legacy.path, path);
    } else if (disk.exists(path)) {
      legacy.delete();
    }
  }

  /**
   * Makes this the owner's last witness. If another was, the owner has since run on a copy of the
   * WAL at another path, and this one is deleted, because it would still prove the outdated
   * original.
   */
  synchronized void claimOwner() throws IOException {
    if (disabled || ownerFile == null) {
      return;
    }
    byte[] name = path.getFileName().toString().getBytes(StandardCharsets.UTF_8);
    boolean exists = disk.exists(ownerFile);
    if (exists && !Arrays.equals(disk.readFile(ownerFile), name)) {
      delete();
    }
    try {
      disk.createDirectories(path.resolveSibling(""));
      // The names have one length, and an overwrite needs no space.
      try (DiskFile output = exists ? disk.openFile(ownerFile) : disk.createFile(ownerFile)) {
        output.write(0, name, 0, name.length);
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}", ownerFile, e);
    }
  }

  /**
   * Records a start. If {@link StartList} shows that this witness is another WAL's, the one that it
   * displaced decides whether the WAL has lost data or is only unproven.
   *
   * @param end the last segment's start id and end position, or null for an empty WAL
   */
  synchronized void recordStart(@Nullable State end, long startId) throws IOException {
    if (disabled) {
      return;
    }
    if (end == null) {
      State displaced = read();
      starts.reset(startId, DATA_LOSS.equals(displaced) ? null : displaced);
      return;
    }
    List<State> displaced = starts.addStart(end.startId(), startId).orElse(null);
    if (displaced == null) {
      return;
    }
    // Its own last witness decides. A copy from an earlier start has none.
    long requiredPosition =
        displaced.stream()
            .max(
                Comparator.comparing((State state) -> state.startId() == end.startId())
                    .thenComparingLong(State::position))
            .map(State::position)
            .orElse(0L);
    if (end.position() < requiredPosition) {
      recordDataLoss();
    } else {
      delete();
    }
    starts.delete();
  }

  int getPathHash() {
    return Hashing.sha256()
        .hashString(path.getFileName().toString(), StandardCharsets.UTF_8)
        .asInt();
  }

  /**
   * Returns the furthest state of the WAL with {@code walId} at the path of its last start and at
   * this one, or null if it is unknown. A run at any other path may have been a trial of a copy,
   * which leaves the original only unproven. See {@link #lacksClientWrite} for the exception.
   */
  synchronized @Nullable State readStateById(WalId.@Nullable Value walId) throws IOException {
    if (walId == null) {
      return null;
    }
    State furthest = null;
    for (int pathHash : List.of(walId.pathHash(), getPathHash())) {
      Witness copy = findCopyById(new WalId.Value(walId.id(), pathHash));
      State state = copy == null ? null : copy.read();
      if (state != null && (furthest == null || state.position() > furthest.position())) {
        furthest = state;
      }
    }
    return furthest;
  }

  /**
   * Returns whether a copy of the WAL that ends at {@code end} has synced a later client's write.
   */
  synchronized boolean lacksClientWrite(WalId.Value walId, State end) throws IOException {
    State write = readRecord(findClientWriteRecord(walId));
    if (write == null) {
      return false;
    }
    // A WAL that has run by itself can have passed the position with other records.
    State known = readRecord(findKnownWriteRecord(walId));
    return end.position() < write.position()
        || (write.startId() != end.startId()
            && known != null
            && known.startId() == end.startId()
            && known.position() != computeCheck(write));
  }

  /** Records which client's write was the last one before the start {@code startId}. */
  synchronized void recordKnownClientWrite(WalId.Value walId, long startId) throws IOException {
    State write = readRecord(findClientWriteRecord(walId));
    Witness known = findKnownWriteRecord(walId);
    if (known != null) {
      known.write(new State(startId, write == null ? 0 : computeCheck(write)));
      known.close();
    }
  }

  private static @Nullable State readRecord(@Nullable Witness record) throws IOException {
    return record == null ? null : record.read();
  }

  /** The record has a witness's format, with the write's check value in place of the position. */
  private @Nullable Witness findKnownWriteRecord(WalId.Value walId) {
    return findOwnerRecord("%016x%08x-known".formatted(walId.id(), walId.pathHash()));
  }

  /** Takes effect with the {@link #write} that reaches {@code endPosition}. It does not block. */
  void recordClientWrite(long endPosition) {
    appendedClientWritePosition = endPosition;
  }

  private @Nullable Witness findClientWriteRecord(WalId.@Nullable Value walId) {
    return walId == null ? null : findOwnerRecord("%016x-writes".formatted(walId.id()));
  }

  /**
   * Records {@code walId} as the successor of the owner's WALs without an id. The upgraded WAL must
   * have been proven, since a trial on a copy must not make the original count as lost.
   */
  synchronized void recordUpgrade(WalId.Value walId) throws IOException {
    Witness upgrade = findUpgradeRecord();
    if (upgrade != null) {
      upgrade.write(new State(walId.id(), walId.pathHash()));
      upgrade.close();
    }
  }

  /** Makes the client's writes of {@code walId} count for {@link #hasClientWriteSinceUpgrade}. */
  synchronized void markUpgraded(WalId.Value walId) throws IOException {
    Witness mark = findUpgradeMark(walId);
    if (mark != null) {
      mark.write(new State(walId.id(), 0));
      mark.close();
    }
  }

  /** Returns whether an upgraded WAL has synced a client's write, which one without an id lacks. */
  synchronized boolean hasClientWriteSinceUpgrade() throws IOException {
    return readRecord(findWriteSinceUpgradeRecord()) != null;
  }

  private @Nullable Witness findUpgradeMark(WalId.@Nullable Value walId) {
    return walId == null ? null : findOwnerRecord("%016x-upgraded".formatted(walId.id()));
  }

  private @Nullable Witness findWriteSinceUpgradeRecord() {
    return findOwnerRecord("upgraded-writes");
  }

  /** Returns the id of the last {@link #recordUpgrade} since the boot, or null. */
  synchronized WalId.@Nullable Value readUpgradedId() throws IOException {
    State state = readRecord(findUpgradeRecord());
    return state == null ? null : new WalId.Value(state.startId(), (int) state.position());
  }

  /** The record has a witness's format, with the path hash in place of the position. */
  private @Nullable Witness findUpgradeRecord() {
    return findOwnerRecord("upgrade");
  }

  private @Nullable Witness findOwnerRecord(String suffix) {
    return disabled || ownerFile == null
        ? null
        : new Witness(disk, ownerFile.resolveSibling(ownerFile.getFileName() + "-" + suffix));
  }

  /**
   * Sets the id under which the following syncs are recorded.
   *
   * @param isReplacement whether the WAL is empty or has lost data
   * @return the groups in which another WAL of the owner has taken part since this one did
   */
  synchronized Set<Long> adoptWalId(WalId.@Nullable Value walId, boolean isReplacement)
      throws IOException {
    copyById = findCopyById(walId);
    lastClientWrite = findClientWriteRecord(walId);
    writeSinceUpgrade =
        readRecord(findUpgradeMark(walId)) == null ? null : findWriteSinceUpgradeRecord();
    if (walId == null || copyById == null || ownerFile == null) {
      return Set.of();
    }
    Path listFile = ownerFile.resolveSibling(ownerFile.getFileName() + "-groups");
    if (!isReplacement && !disk.exists(listFile)) {
      return Set.of();
    }
    var list = new ParticipationList(disk, listFile, walId.id());
    list.createFile();
    participation = list;
    return list.listGroupsOfOtherWals();
  }

  /** Takes effect with the next {@link #write}. It does not wait for one in progress. */
  void recordParticipation(long groupId) {
    ParticipationList list = participation;
    if (list != null) {
      list.addGroup(groupId);
    }
  }

  private @Nullable Witness findCopyById(WalId.@Nullable Value walId) {
    return walId == null
        ? null
        : findOwnerRecord("%016x%08x".formatted(walId.id(), walId.pathHash()));
  }

  /** Returns null if the witness is absent or damaged. */
  synchronized @Nullable State read() throws IOException {
    byte[] content = !disabled && disk.exists(path) ? disk.readFile(path) : new byte[0];
    if (content.length != SIZE) {
      return null;
    }
    var input = new ByteReader(content);
    int version = input.readInt();
    var state = new State(input.readLong(), input.readLong());
    return version == VERSION && input.readLong() == computeCheck(state) ? state : null;
  }

  synchronized void write(State state) throws IOException {
    ParticipationList list = participation;
    if (list != null) {
      list.writePendingEntries();
    }
    if (copyById != null) {
      copyById.write(state);
    }
    long clientWritePosition = Math.min(appendedClientWritePosition, state.position());
    if (lastClientWrite != null && clientWritePosition > witnessedClientWritePosition) {
      lastClientWrite.write(new State(state.startId(), clientWritePosition));
      witnessedClientWritePosition = clientWritePosition;
      if (writeSinceUpgrade != null) {
        writeSinceUpgrade.write(new State(state.startId(), clientWritePosition));
        writeSinceUpgrade.close();
        writeSinceUpgrade = null;
      }
    }
    if (disabled || revoked) {
      return;
    }
    checkState(
        lastState == null
            || state.startId() != lastState.startId()
            || state.position() >= lastState.position(),
        "witness %s would move back from %s to %s",
        path,
        lastState,
        state);
    lastState = state;
    var output = new ByteWriter(SIZE);
    output.writeInt(VERSION);
    output.writeLong(state.startId());
    output.writeLong(state.position());
    output.writeLong(computeCheck(state));
    try {
      if (file == null) {
        disk.createDirectories(path.resolveSibling(""));
        file = disk.exists(path) ? disk.openFile(path) : disk.createFile(path);
      }
      file.write(0, output.getArray(), 0, SIZE);
    } catch (IOException e) {
      LOG.warn("Cannot write the WAL witness {}; continuing without one", path, e);
      revoke();
    }
  }

  /** Contradicts every WAL until it is written again, so that a crash does not hide a loss. */
  synchronized void recordDataLoss() throws IOException {
    write(DATA_LOSS);
  }

  /** Deletes the witness, so that it proves nothing until it is written again. */
  synchronized void delete() throws IOException {
    close();
    if (!disabled) {
      disk.deleteFile(path);
    }
  }

  /** Deletes the witness for the rest of this process's life. */
  synchronized void revoke() throws IOException {
    delete();
    if (legacy != null) {
      legacy.delete();
    }
    if (!disabled) {
      starts.delete();
    }
    revoked = true;
  }

  synchronized void close() throws IOException {
    if (copyById != null) {
      copyById.close();
    }
    if (lastClientWrite != null) {
      lastClientWrite.close();
    }
    DiskFile openFile = file;
    file = null;
    if (openFile != null) {
      openFile.close();
    }
  }

  private static long computeCheck(State state) {
    return ~(state.startId() ^ state.position());
  }
}
