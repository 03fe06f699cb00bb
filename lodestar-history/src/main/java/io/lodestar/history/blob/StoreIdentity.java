package io.lodestar.history.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Tells a cluster's blob store from an empty mount point or a mistyped prefix. Thread-safe and
 * blocking.
 *
 * <p>A controller leader first writes a <em>claim</em>, named by a random store id. Once the
 * controller has chosen that id, the leader writes the <em>identity</em>, which holds it. A store
 * is the cluster's only if it has both, so an identity that was written to another volume is void.
 */
public final class StoreIdentity {
  private final BlobStore blobs;
  private final UUID clusterId;
  private final StoreGenerations generations;
  private volatile @Nullable UUID verifiedStoreId;

  /** {@code blobs} must not be a result of {@link BlobStore#requireIdentity}. */
  public StoreIdentity(BlobStore blobs, UUID clusterId) {
    this.blobs = blobs;
    this.clusterId = clusterId;
    generations = new StoreGenerations(blobs, clusterId);
  }

  StoreGenerations getGenerations() {
    return generations;
  }

  public void writeClaim(UUID storeId) {
    blobs.write(getClaimName(storeId), new byte[0]);
  }

  /** Writes the identity, or throws {@link UncheckedIOException} if the store lacks the claim. */
  public void confirmClaim(UUID storeId) {
    checkClaim(storeId);
    if (!storeId.equals(findStoreId())) {
      blobs.write(getIdentityName(), storeId.toString().getBytes(UTF_8));
      verifyStore();
    }
  }

  /** Returns the id in the identity, or null if the identity or its claim is missing or damaged. */
  public @Nullable UUID findStoreId() {
    if (!blobs.exists(getIdentityName())) {
      return null;
    }
    String text = new String(blobs.read(getIdentityName()), UTF_8);
    UUID storeId =
        text.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}") ? UUID.fromString(text) : null;
    return storeId != null && blobs.exists(getClaimName(storeId)) ? storeId : null;
  }

  /** Returns whether the last {@link #verifyStore} that got a response found the identity. */
  boolean isVerified() {
    return verifiedStoreId != null;
  }

  /** Throws unless the store is the cluster's, and current. It normally makes one request. */
  void verifyStore() {
    UUID storeId = verifiedStoreId;
    if (storeId != null && generations.hasKnownGeneration()) {
      return;
    }
    if (storeId == null) {
      storeId = findStoreId();
    } else if (!blobs.exists(getClaimName(storeId))) {
      storeId = null;
    }
    verifiedStoreId = storeId;
    if (storeId == null) {
      throw newWrongStoreException();
    }
    generations.verifyStore();
  }

  /** Throws {@link UncheckedIOException} if the store lacks the claim of {@code storeId}. */
  public void checkClaim(UUID storeId) {
    if (!blobs.exists(getClaimName(storeId))) {
      throw newWrongStoreException();
    }
  }

  private UncheckedIOException newWrongStoreException() {
    String message =
        "%s is not the blob store of this cluster: it lacks the identity in clusters/%s; check blob.location and that its volume is mounted"
            .formatted(blobs, clusterId);
    return new UncheckedIOException(message, new IOException(message));
  }

  private String getIdentityName() {
    return "clusters/" + clusterId + "/identity-v1";
  }

  private String getClaimName(UUID storeId) {
    return "clusters/" + clusterId + "/" + storeId;
  }
}
