package io.lodestar.history.iceberg;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class AvroChecksumsTest {
  @Test
  void detectsDamageToTheChecksumAndAllThatFollows() throws IOException {
    String rest = "the header and the blocks of a manifest";
    byte[] original = ("Obj\001" + rest).getBytes(US_ASCII);
    byte[] file = AvroChecksums.insertChecksum(original);
    AvroChecksums.verifyChecksum(original);
    AvroChecksums.verifyChecksum(file);

    for (int offset = file.length - rest.length() - 8; offset < file.length; offset++) {
      byte[] damaged = file.clone();
      damaged[offset] ^= 1;
      assertThatThrownBy(() -> AvroChecksums.verifyChecksum(damaged))
          .hasMessageContaining("checksum");
    }
  }
}
