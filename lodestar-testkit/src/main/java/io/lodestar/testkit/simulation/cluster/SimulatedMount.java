package io.lodestar.testkit.simulation.cluster;

import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.MemoryFileIO;
import org.apache.iceberg.io.DelegateFileIO;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** One node's mount point of the blob store, whose volume can be replaced while the node runs. */
final class SimulatedMount implements DelegateFileIO {
  private static final long serialVersionUID = 1L;

  private MemoryFileIO volume;

  SimulatedMount(MemoryFileIO volume) {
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
    volume.deleteFile(location);
  }

  @Override
  public void deleteFiles(Iterable<String> locations) {
    locations.forEach(this::deleteFile);
  }

  @Override
  public Iterable<FileInfo> listPrefix(String prefix) {
    return volume.listPrefix(prefix);
  }

  @Override
  public void deletePrefix(String prefix) {
    volume.deletePrefix(prefix);
  }
}
