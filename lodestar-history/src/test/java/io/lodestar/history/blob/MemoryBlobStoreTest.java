package io.lodestar.history.blob;

class MemoryBlobStoreTest extends BlobStoreContract {
  @Override
  BlobStore openStore() {
    return new MemoryFileIO().openStore();
  }
}
