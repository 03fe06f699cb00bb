package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.SymbolTable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A symbol table and its file, which has one section of words. The runs that use the table hold the
 * file's references, so it is deleted with the last of them, and written again for a later one.
 */
final class StoredSymbols {
  static final int MEMORY_BYTES = SymbolTable.SLOT_COUNT * Long.BYTES;

  private final SymbolTable table;
  private @Nullable RunFile file;

  StoredSymbols(SymbolTable table) {
    this.table = table;
  }

  static StoredSymbols read(RunFile file) throws CorruptIndexException {
    var input = new WordReader(file, 0, SymbolTable.SLOT_COUNT);
    var symbols = new StoredSymbols(new SymbolTable(input.readWords(SymbolTable.SLOT_COUNT)));
    input.verifyChecksum();
    symbols.file = file;
    return symbols;
  }

  SymbolTable getTable() {
    return table;
  }

  /** Returns a durable file with the table, and a reference that the caller must release. */
  synchronized RunFile retainFile(RunDirectory directory) throws IOException {
    if (file != null && file.tryRetain()) {
      return file;
    }
    RunFile newFile = directory.createFile(/* bypassesCache= */ false);
    try {
      var output = new SectionWriter(newFile);
      output.writeWordSection(table.getSymbols());
      output.finish();
    } catch (IOException e) {
      newFile.release();
      throw e;
    }
    file = newFile;
    return newFile;
  }
}
