package io.lodestar.history.maintenance;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Work that any node can do with the blob store alone. A task changes no metadata and writes only
 * under new names, so it can be repeated, or run twice at once.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = CompactionTask.class, name = "compact"),
  @JsonSubTypes.Type(value = RecompactionTask.class, name = "recompact"),
  @JsonSubTypes.Type(value = BaseTask.class, name = "writeBases"),
  @JsonSubTypes.Type(value = PastBaseTask.class, name = "writePastBases"),
  @JsonSubTypes.Type(value = RepairTask.class, name = "repairBases"),
  @JsonSubTypes.Type(value = VerifyTask.class, name = "verify"),
  @JsonSubTypes.Type(value = VerifyFileTask.class, name = "verifyFile"),
  @JsonSubTypes.Type(value = CollectionTask.class, name = "collect"),
  @JsonSubTypes.Type(value = PurgeTask.class, name = "purge"),
  @JsonSubTypes.Type(value = FindRestorePointTask.class, name = "findRestorePoint"),
  @JsonSubTypes.Type(value = CopyTask.class, name = "copy"),
  @JsonSubTypes.Type(value = TruncateTask.class, name = "truncate")
})
public sealed interface MaintenanceTask
    permits CompactionTask,
        RecompactionTask,
        BaseTask,
        PastBaseTask,
        RepairTask,
        VerifyTask,
        VerifyFileTask,
        CollectionTask,
        PurgeTask,
        FindRestorePointTask,
        CopyTask,
        TruncateTask {
  /**
   * The files that a task wrote, for the controller to commit.
   *
   * @param keptGarbage whether a collection has spared objects for a restore or a repair
   */
  record Result(
      List<ChangelogFile> files,
      List<Base> bases,
      @Nullable RestorePoint restorePoint,
      boolean keptGarbage) {
    public static final Result EMPTY = new Result(List.of(), List.of());

    public Result(List<ChangelogFile> files, List<Base> bases) {
      this(files, bases, null);
    }

    public Result(
        List<ChangelogFile> files, List<Base> bases, @Nullable RestorePoint restorePoint) {
      this(files, bases, restorePoint, /* keptGarbage= */ false);
    }

    public static List<ChangelogFile> listFiles(List<Result> results) {
      return results.stream().flatMap(result -> result.files().stream()).toList();
    }

    public static List<Base> listBases(List<Result> results) {
      return results.stream().flatMap(result -> result.bases().stream()).toList();
    }
  }

  /** Runs the task, blocking. {@code seed} is a random number, for object names. */
  Result run(HistoryReader reader, long seed) throws IOException;
}
