package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.MetadataDelta;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.rpc.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Encodes a {@link MetadataDelta} as gzipped JSON, since its placements are highly repetitive. */
public final class MetadataCodec {
  private MetadataCodec() {}

  /** Encodes the changes after {@code baseVersion}; all of {@code metadata} if that is 0. */
  public static byte[] encode(ClusterMetadata metadata, long baseVersion) {
    return encode(metadata.createDelta(baseVersion));
  }

  static byte[] encode(MetadataDelta delta) {
    var output = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(output)) {
      gzip.write(Json.encode(delta));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  public static MetadataDelta decode(byte[] encoded) {
    try (var gzip = new GZIPInputStream(new ByteArrayInputStream(encoded))) {
      return Json.decode(gzip.readAllBytes(), MetadataDelta.class);
    } catch (IOException e) {
      throw new MalformedDataException("invalid metadata: " + e.getMessage(), e);
    }
  }
}
