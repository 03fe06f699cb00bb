package io.lodestar.testkit.simulation.cluster;

import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.testkit.simulation.Simulation;
import java.util.List;
import org.apache.iceberg.io.DelegateFileIO;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** One node's mount point of the blob store, whose volume can be replaced while the node runs. */
final class SimulatedMount implements DelegateFileIO {
  private static final long serialVersionUID = 1L;

  private final transient Simulation simulation;
  private MemoryFileIO volume;

  SimulatedMount(Simulation simulation, MemoryFileIO volume) {
    this.simulation = simulation;
    this.volume = volume;
  }

  void setVolume(MemoryFileIO newVolume) {
    volume = newVolume;
  }

  BlobStore openStore() {
    return new BlobStore(this, MemoryFileIO.ROOT, BlobStore.Signer.NONE);
  }

  @Override
  public InputFile newInputFile(String location) {
    return volume.newInputFile(location);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return volume.newOutputFile(location);
  }

  @Override
  public void deleteFile(String location) {
    deleteFiles(List.of(location));
  }

  @Override
  public void deleteFiles(Iterable<String> locations) {
    checkUnreachable(locations, /* isPurge= */ false);
    locations.forEach(volume::deleteFile);
  }

  @Override
  public Iterable<FileInfo> listPrefix(String prefix) {
    return volume.listPrefix(prefix);
  }

  @Override
  public void deletePrefix(String prefix) {
    if (!prefix.contains(ObjectNames.MARKER_DIRECTORY)) {
      checkUnreachable(
          volume.getObjects().subMap(prefix, prefix + Character.MAX_VALUE).keySet(),
          /* isPurge= */ true);
    }
    volume.deletePrefix(prefix);
  }

  private void checkUnreachable(Iterable<String> locations, boolean isPurge) {
    BlobChecker.findReachableObject(volume, locations, isPurge)
        .ifPresent(
            location ->
                simulation.fail(
                    "P1: a node deletes " + location + ", which a newest commit needs", null));
  }
}
