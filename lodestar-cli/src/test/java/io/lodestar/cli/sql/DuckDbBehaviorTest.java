package io.lodestar.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Shows, without any of Lodestar's code, the behavior that docs/reference/sql.md attributes to
 * DuckDB. If a case fails after an upgrade of DuckDB, remove it and its line there.
 */
class DuckDbBehaviorTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE MACRO find_rows(x) AS TABLE WITH p AS (SELECT x AS bound) FROM t, p WHERE stock = bound; SELECT count(*) FROM find_rows('1.5') | 1
          SELECT count(*) FROM query($$FROM t JOIN (SELECT '2027-01-01 12:00' AS due) USING (due)$$) | 1
          CREATE MACRO is_low(a) AS a = '1.5'; COPY t TO '@/t.csv'; CREATE VIEW low AS FROM '@/t.csv'; SELECT is_low(stock) FROM low | true
          COPY t TO '@/t.csv'; CREATE VIEW low AS FROM '@/t.csv'; SELECT count(*) FROM low WHERE (stock, 1) = (1.5, 1) | 1
          COPY (SELECT 1 id, '' note) TO '@/t.csv'; SELECT note IS NULL FROM '@/t.csv' | true
          CREATE TABLE b AS SELECT 1 id, ''::BLOB code; COPY b TO '@/b.csv'; DELETE FROM b; COPY b FROM '@/b.csv'; SELECT code IS NULL FROM b | true
          SELECT hex(v) FROM query('FROM read_json(''@/codes.json'', columns = {v: ''BLOB''})') | 415C784646
          CREATE TYPE code AS BLOB; CREATE MACRO read_codes(path) AS TABLE FROM read_json(path, columns = {v: 'code'}); SELECT hex(v) FROM read_codes('@/codes.json') | 415C784646
          CREATE TABLE a AS SELECT 1234567890123456.78 amount; COPY a TO '@/a.json'; DELETE FROM a; COPY a FROM '@/a.json'; FROM a | 1234567890123456.80
          COPY (SELECT [0.5::DECIMAL(18,18)] rates) TO '@/r.json'; SELECT contains(content, '[.5') FROM read_text('@/r.json') | true
          CREATE TABLE r AS SELECT 0.5::DECIMAL(18,18) rate; EXPORT DATABASE '@/saved' (FORMAT json); SELECT contains(content, ':.5') FROM read_text('@/saved/r.json') | true
          """)
  void changesValues(String script, String expectedValue, @TempDir Path directory)
      throws IOException, SQLException {
    Files.writeString(directory.resolve("codes.json"), "{\"v\": \"A\\\\xFF\"}");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "SET autoinstall_known_extensions = false; CREATE TABLE t AS SELECT 2 stock, DATE '2027-01-01' due");
      ResultSet result = statement.executeQuery(script.replace("@", directory.toString()));
      assertThat(result.next()).isTrue();
      assertThat(result.getString(1)).isEqualTo(expectedValue);
    }
  }
}
