package io.lodestar.modeltest;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The program behind {@code bin/model-test}. It keeps the cluster's directory if a seed fails. */
public final class ModelTestCommand {
  private ModelTestCommand() {}

  /** Takes the first seed and the seed count. */
  public static void main(String[] args) {
    long firstSeed = Long.parseLong(args[0]);
    Map<Long, List<Long>> groups =
        LongStream.range(firstSeed, firstSeed + Long.parseLong(args[1]))
            .boxed()
            .collect(Collectors.groupingBy(ModelRun::getGroup, TreeMap::new, Collectors.toList()));
    long failedSeedCount = groups.values().stream().mapToLong(ModelTestCommand::runGroup).sum();
    System.out.println(failedSeedCount + " of " + args[1] + " seeds failed");
    System.exit(failedSeedCount == 0 ? 0 : 1);
  }

  /** Returns the number of seeds that failed. */
  private static long runGroup(List<Long> seeds) {
    try {
      Path directory = Files.createTempDirectory("lodestar-model-test");
      List<SeedFailure> failures =
          ModelRun.runSeeds(directory, seeds, /* usesPython= */ true, /* stallsCommits= */ true);
      if (failures.isEmpty()) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      } else {
        System.out.println("The data and logs of these seeds are in " + directory);
      }
      return failures.stream().mapToLong(SeedFailure::seed).distinct().count();
    } catch (Exception e) {
      System.out.println(
          "FAILED to run seeds " + seeds + ": " + Throwables.getStackTraceAsString(e));
      return seeds.size();
    }
  }
}
