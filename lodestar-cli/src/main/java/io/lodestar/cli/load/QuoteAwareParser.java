package io.lodestar.cli.load;

import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.Reader;

/** Reveals whether a field had quotes, which Jackson's parser tells only its subclasses. */
final class QuoteAwareParser extends CsvParser {
  /** Creates such a parser for a {@link Reader}. */
  static final class ParserFactory extends CsvFactory {
    @Override
    protected CsvParser _createParser(Reader reader, IOContext context) {
      return new QuoteAwareParser(context, _parserFeatures, _csvParserFeatures, reader);
    }
  }

  private QuoteAwareParser(IOContext context, int features, int csvFeatures, Reader reader) {
    super(context, features, csvFeatures, /* codec= */ null, reader);
  }

  boolean isFieldQuoted() {
    return _reader.isCurrentTokenQuoted();
  }
}
