package io.lodestar.core.row;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RowValidatorTest {
  @Test
  void rejectsAnInvalidUtf8ByteAtEveryIndex() {
    Schema schema = Schema.parse("id INT, text STRING", "id");
    for (int length = 1; length <= 40; length++) {
      for (int index = 0; index < length; index++) {
        byte[] text = new byte[length];
        Arrays.fill(text, (byte) 'a');
        text[index] = (byte) 0x80;
        byte[] value = new RowBuilder(schema).setBytes(1, text, 0, length).toValue();
        assertThatThrownBy(() -> new RowValidator().validateValue(schema, value, 0, value.length))
            .isInstanceOf(MalformedDataException.class);
      }
    }
  }
}
