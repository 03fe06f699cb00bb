package io.lodestar.storage.wal;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.sun.security.auth.module.UnixSystem;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.security.PrivateFiles;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The synced position of a WAL, in a file on tmpfs. It survives a process restart but is in no
 * backup of the data directory, so it tells a restarted node whether its disk is current. The file
 * is named by the WAL's owner and its {@link WalId}, so all copies of a WAL share it.
 */
public final class Witness {
  record State(long startId, long position) {}

  private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final int VERSION = 1;
  private static final int SIZE = 28;
  private static final long NO_WAL_ID = 0;
  private static final State DATA_LOSS = new State(Long.MIN_VALUE, Long.MAX_VALUE);

  private final Disk disk;

  /** Holds the id of the owner's last WAL. The names of all other files begin with its name. */
  private final Path ownerFile;

  /** Where releases before 0.3.0 kept the witness of this WAL's path. */
  private final List<Path> legacyFiles;

  /** If set, no file is accessed, and the witness is always absent. */
  private final boolean disabled;

  private long walId = NO_WAL_ID;
  private volatile @Nullable ParticipationList participation;
  private @Nullable State lastState;
  private @Nullable DiskFile file;

  /** Keeps the witness beside {@code path}, where it must not be backed up or restored. */
  public Witness(Disk disk, Path path) {
    this(disk, path, List.of(), /* disabled= */ false);
  }

  private Witness(Disk disk, Path ownerFile, List<Path> legacyFiles, boolean disabled) {
    this.disk = disk;
    this.ownerFile = ownerFile;
    this.legacyFiles = legacyFiles;
    this.disabled = disabled;
  }

  /**
   * Returns the witness that is named by these ids instead of a path.
   *
   * @param walNumber distinguishes the WALs of one node
   */
  public Witness withOwner(UUID clusterId, int nodeId, int walNumber) {
    return new Witness(
        disk,
        ownerFile.resolveSibling(getNamePrefix(clusterId, nodeId) + walNumber),
        List.of(ownerFile, getFile(clusterId + "-" + nodeId)),
        disabled);
  }

  /**
   * Returns the witness of {@code walDirectory} in {@code /dev/shm}. Where that is unusable, the
   * witness is disabled, which is safe: every restart counts as a reboot.
   */
  public static Witness openDefault(Path walDirectory) {
    String path = walDirectory.toAbsolutePath().normalize().toString();
    String name = Hashing.sha256().hashString(path, UTF_8).toString();
    try {
      return new Witness(new LocalDisk(), createDefaultDirectory().resolve(name));
    } catch (IOException | UnsupportedOperationException e) {
      LOG.warn("No WAL witness, so replicas will recover from their peers after a restart", e);
      return new Witness(new LocalDisk(), SHARED_MEMORY, List.of(), /* disabled= */ true);
    }
  }

  /** Deletes a node's witnesses from {@code /dev/shm}, as a reboot does. */
  public static void deleteDefault(UUID clusterId, int nodeId) throws IOException {
    String glob = "*-%s-%d{,-*}".formatted(clusterId, nodeId);
    try (var files = Files.newDirectoryStream(createDefaultDirectory(), glob)) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
  }

  /** Returns whether any WAL of the owner has synced since the machine's boot. */
  boolean hasOwnerRun() throws IOException {
    return !disabled && disk.exists(ownerFile);
  }

  /** Returns whether no other WAL of the owner has synced since the one with {@code id}. */
  boolean isLastWal(long id) throws IOException {
    return hasOwnerRun() && Arrays.equals(disk.readFile(ownerFile), Longs.toByteArray(id));
  }

  /** Returns what is witnessed under {@code id}. Release 0.3.0 had one file for each path. */
  List<State> readStates(long id) throws IOException {
    List<State> states = new ArrayList<>();
    Path directory = ownerFile.resolveSibling("");
    if (!disabled) {
      disk.createDirectories(directory);
      String prefix = getStateFile(id).getFileName().toString();
      for (String name : disk.listDirectory(directory)) {
        if (name.startsWith(prefix) && name.substring(prefix.length()).matches("[0-9a-f]*")) {
          addState(directory.resolve(name), states);
        }
      }
    }
    return states;
  }

  /** Returns what a release without WAL ids has witnessed. Other nodes may have used its file. */
  List<State> readLegacyStates(LongPredicate isOwnStartId) throws IOException {
    List<State> states = new ArrayList<>();
    if (!disabled && !legacyFiles.isEmpty()) {
      addState(legacyFiles.getFirst(), states);
      states.removeIf(state -> !isOwnStartId.test(state.startId()));
      addState(legacyFiles.getLast(), states);
    }
    return states;
  }

  /** Contradicts the WAL with {@code id} until its first sync, so that no crash hides a loss. */
  void recordDataLoss(long id) {
    try {
      if (!disabled) {
        overwriteFile(getStateFile(id), encodeState(DATA_LOSS));
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}", getStateFile(id), e);
    }
  }

  /**
   * Sets the id under which the following syncs are recorded.
   *
   * @return the groups in which another WAL of the owner has taken part since this one did
   */
  synchronized Set<Long> adoptWalId(long id) throws IOException {
    if (disabled) {
      return Set.of();
    }
    walId = id;
    var list = new ParticipationList(disk, getFile("groups"), id);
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

  synchronized void write(State state) throws IOException {
    if (walId == NO_WAL_ID) {
      return;
    }
    checkState(
        lastState == null || state.position() >= lastState.position(),
        "witness %s would move back from %s to %s",
        ownerFile,
        lastState,
        state);
    lastState = state;
    try {
      if (file == null) {
        overwriteFile(ownerFile, Longs.toByteArray(walId));
        file = openFile(getStateFile(walId));
      }
      file.write(0, encodeState(state), 0, SIZE);
    } catch (IOException e) {
      LOG.warn("Cannot write the WAL witness {}; continuing without one", ownerFile, e);
      revoke();
    }
    ParticipationList list = participation;
    if (list != null) {
      list.writePendingEntries();
    }
  }

  /** Makes the witness prove nothing for the rest of this process's life and at the next start. */
  synchronized void revoke() throws IOException {
    walId = NO_WAL_ID;
    close();
    if (hasOwnerRun()) {
      overwriteFile(ownerFile, Longs.toByteArray(NO_WAL_ID));
    }
  }

  synchronized void close() throws IOException {
    DiskFile openFile = file;
    file = null;
    if (openFile != null) {
      openFile.close();
    }
  }

  private static String getNamePrefix(UUID clusterId, int nodeId) {
    return "owner-" + clusterId + "-" + nodeId + "-";
  }

  private static Path createDefaultDirectory() throws IOException {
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
    return directory;
  }

  private Path getStateFile(long id) {
    return getFile("%016x".formatted(id));
  }

  private Path getFile(String suffix) {
    return ownerFile.resolveSibling(ownerFile.getFileName() + "-" + suffix);
  }

  private DiskFile openFile(Path path) throws IOException {
    disk.createDirectories(path.resolveSibling(""));
    return disk.exists(path) ? disk.openFile(path) : disk.createFile(path);
  }

  /** Writes in place, which needs no space on a full tmpfs. */
  private void overwriteFile(Path path, byte[] content) throws IOException {
    try (DiskFile output = openFile(path)) {
      output.write(0, content, 0, content.length);
      output.truncate(content.length);
    }
  }

  /** Adds nothing if the file is absent or damaged. */
  private void addState(Path path, List<State> states) throws IOException {
    byte[] content = disk.exists(path) ? disk.readFile(path) : new byte[0];
    if (content.length == SIZE) {
      var input = new ByteReader(content, Integer.BYTES, 2 * Long.BYTES);
      var state = new State(input.readLong(), input.readLong());
      if (Arrays.equals(content, encodeState(state))) {
        states.add(state);
      }
    }
  }

  private static byte[] encodeState(State state) {
    var output = new ByteWriter(SIZE);
    output.writeInt(VERSION);
    output.writeLong(state.startId());
    output.writeLong(state.position());
    output.writeLong(~(state.startId() ^ state.position()));
    return output.toByteArray();
  }
}
