package io.lodestar.history.blob;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;

class HedgingS3ClientTest {
  @Test
  void multipartUploadWithoutResultFails() {
    S3Client service =
        Reflection.newProxy(
            S3Client.class, (_, _, _) -> CompleteMultipartUploadResponse.builder().build());
    try (var client = new HedgingS3Client(service, "history", List.of())) {
      assertThatThrownBy(() -> client.completeMultipartUpload(request -> request.key("large")))
          .hasMessageContaining("the multipart upload of large was not confirmed");
    }
  }
}
