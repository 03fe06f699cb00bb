package io.lodestar.kafka.cluster;

import com.google.common.primitives.Longs;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.kafka.table.ObservedTerms;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/**
 * Copies {@link ObservedTerms} between gateways, so that they outlive the one that served the
 * changes. A probe's tagged field has the version that it knows, and the response's field has the
 * current version and the changes.
 */
public final class TermExchange {
  /** Kafka numbers its own tagged fields from 0. */
  private static final int TAG = 0x4c53;

  private final ObservedTerms terms;

  public TermExchange(ObservedTerms terms) {
    this.terms = terms;
  }

  /** Adds the changes to {@code response} if {@code request}, a peer's, asks for them. */
  public void answerRequest(MetadataRequestData request, MetadataResponseData response) {
    for (RawTaggedField field : request.unknownTaggedFields()) {
      if (field.tag() == TAG) {
        var changes = new ByteWriter();
        long version = terms.writeChanges(Longs.fromByteArray(field.data()), changes);
        var output = new ByteWriter();
        output.writeLong(version);
        output.writeBytes(changes.toByteArray());
        response.unknownTaggedFields().add(new RawTaggedField(TAG, output.toByteArray()));
      }
    }
  }

  static MetadataRequestData createRequest(long knownVersion) {
    var request = new MetadataRequestData();
    request.unknownTaggedFields().add(new RawTaggedField(TAG, Longs.toByteArray(knownVersion)));
    return request;
  }

  /** Returns the version for the next request on the same connection. */
  long mergeResponse(MetadataResponseData response) {
    for (RawTaggedField field : response.unknownTaggedFields()) {
      if (field.tag() == TAG) {
        var input = new ByteReader(field.data());
        long version = input.readLong();
        terms.mergeChanges(input);
        return version;
      }
    }
    return 0;
  }
}
