package io.lodestar.history.blob;

import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import software.amazon.awssdk.services.s3.S3Client;

/** The object {@code file} as the destination of an {@link S3UploadStream}. */
record S3OutputFile(S3Client client, String bucket, String key, InputFile file)
    implements OutputFile {
  @Override
  public PositionOutputStream create() {
    if (file.exists()) {
      throw new AlreadyExistsException("%s already exists", location());
    }
    return createOrOverwrite();
  }

  @Override
  public PositionOutputStream createOrOverwrite() {
    return new S3UploadStream(client, bucket, key);
  }

  @Override
  public String location() {
    return file.location();
  }

  @Override
  public InputFile toInputFile() {
    return file;
  }
}
