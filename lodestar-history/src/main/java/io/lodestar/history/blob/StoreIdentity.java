package io.lodestar.history.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a cluster's blob store from an empty mount point or a mistyped prefix. Thread-safe and
 * blocking.
 *
 * <p>A controller leader first writes a <em>claim</em>, named by a random store id. Once the
 * controller has chosen that id, the leader writes the <em>identity</em>, which holds it. A store
 * is the cluster's only if it has both, so an identity that was written to another volume is void.
 * A committed {@link StoreGeneration} proves the store without them, since no other store gets one.
 */
public final class StoreIdentity {
  private static final Logger LOG = LoggerFactory.getLogger(StoreIdentity.class);

  private final BlobStore blobs;
  private final UUID clusterId;
  private final StoreGenerations generations;
  private final SharedCall<Boolean> verification =
      new SharedCall<>(
          () -> {
            readIdentity();
            return true;
          });
  private volatile @Nullable UUID verifiedStoreId;
  private volatile boolean isVerified;

  /** {@code blobs} must not be a result of {@link BlobStore#requireIdentity}. */
  public StoreIdentity(BlobStore blobs, UUID clusterId) {
    this(blobs, clusterId, new StoreGenerations(blobs, clusterId));
  }

  /** Shares {@code generations}, which know the one that the controller has committed. */
  public StoreIdentity(BlobStore blobs, UUID clusterId, StoreGenerations generations) {
    this.blobs = blobs;
    this.clusterId = clusterId;
    this.generations = generations;
  }

  StoreGenerations getGenerations() {
    return generations;
  }

  public void writeClaim(UUID storeId) {
    blobs.write(getClaimName(storeId), new byte[0]);
  }

  /**
   * Writes the identity, and the claim if the store has lost it. Throws {@link
   * UncheckedIOException} if the store has neither the claim nor the committed generation.
   */
  public void confirmClaim(UUID storeId) {
    if (!blobs.exists(getClaimName(storeId))) {
      rewriteClaim(storeId);
    }
    if (!storeId.equals(findStoreId())) {
      blobs.write(getIdentityName(), storeId.toString().getBytes(UTF_8));
      verifyStore();
    }
  }

  private void rewriteClaim(UUID storeId) {
    if (generations.hasKnownGeneration()) {
      LOG.warn("Repairing {}", blobs.getLocation(getClaimName(storeId)));
      writeClaim(storeId);
      if (!generations.hasKnownGeneration()) {
        // The volume was replaced before the write.
        blobs.delete(List.of(getClaimName(storeId)));
      }
    }
    checkClaim(storeId);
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
    return isVerified;
  }

  /**
   * Throws unless the store is the cluster's, and current. It normally makes one request, which
   * concurrent callers share.
   */
  void verifyStore() {
    verification.getResult();
  }

  private void readIdentity() {
    if (generations.hasKnownGeneration()) {
      isVerified = true;
      return;
    }
    UUID storeId = verifiedStoreId;
    if (storeId == null) {
      storeId = findStoreId();
    } else if (!blobs.exists(getClaimName(storeId))) {
      storeId = null;
    }
    verifiedStoreId = storeId;
    isVerified = storeId != null;
    if (storeId == null) {
      throw newWrongStoreException("the identity in clusters/" + clusterId);
    }
    generations.verifyStore();
  }

  /** Throws {@link UncheckedIOException} if the store lacks the claim of {@code storeId}. */
  public void checkClaim(UUID storeId) {
    if (!blobs.exists(getClaimName(storeId))) {
      throw newWrongStoreException(getClaimName(storeId));
    }
  }

  private UncheckedIOException newWrongStoreException(String missingObject) {
    String message =
        "%s is not the blob store of this cluster: it lacks %s; check blob.location and that its volume is mounted"
            .formatted(blobs, missingObject);
    return new UncheckedIOException(message, new IOException(message));
  }

  private String getIdentityName() {
    return "clusters/" + clusterId + "/identity-v1";
  }

  private String getClaimName(UUID storeId) {
    return "clusters/" + clusterId + "/" + storeId;
  }
}
