package io.lodestar.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.schema.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DebeziumEventsTest {
  private static final Schema SCHEMA =
      Schema.parse(
          "id INT, note STRING, price DECIMAL(30,2), born DATE, seen TIMESTAMP, ratio DOUBLE, days ARRAY<DATE>, size ROW<scale INT, value DECIMAL(4,2)>, tags MAP<STRING, DATE>",
          "id");

  private final DebeziumEvents events = new DebeziumEvents();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'op':'r','before':null,'after':{'id':1,'note':null}} | {'op':'upsert','row':{'id':1,'note':null}}
          {'op':'u','before':{'id':1},'after':{'id':1,'ratio':-0.0}} | {'op':'upsert','row':{'id':1,'ratio':-0.0}}
          {'op':'c','after':{'id':1,'price':12345678901234567890.12}} | {'op':'upsert','row':{'id':1,'price':12345678901234567890.12}}
          {'op':'c','after':{'id':1,'price':'1.50','born':1}} | {'op':'upsert','row':{'id':1,'price':'1.50','born':'1970-01-02'}}
          {'op':'c','after':{'id':1,'days':[1,null],'size':{'scale':1,'value':2}}} | {'op':'upsert','row':{'id':1,'days':['1970-01-02',null],'size':{'scale':1,'value':2}}}
          {'op':'c','after':{'id':1,'tags':'{\\'a\\': null}'}} | {'op':'upsert','row':{'id':1,'tags':{'a':null}}}
          {'op':'u','after':{'id':1,'days':['__debezium_unavailable_value']}} | {'op':'update','key':{'id':1},'set':{}}
          {'op':'u','after':{'id':1,'days':[95,95,100,101,98,101,122,105,117,109,95,117,110,97,118,97,105,108,97,98,108,101,95,118,97,108,117,101]}} | {'op':'update','key':{'id':1},'set':{}}
          {'op':'d','before':{'id':1,'note':''},'after':null} | {'op':'delete','key':{'id':1}}
          {'op':'u','after':{'id':1,'note':'__debezium_unavailable_value','ratio':2}} | {'op':'update','key':{'id':1},'set':{'ratio':2}}
          {'op':'u','after':{'id':1,'note':'__debezium_unavailable_value'}} | {'op':'update','key':{'id':1},'set':{}}
          """)
  void convertsEventsWithoutASchema(String event, String expected) {
    assertThat(convertEvent(event)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          price | 'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'} | '/2k=' | -1.51
          price | 'io.debezium.data.VariableScaleDecimal' | {'scale':1,'value':'Dw=='} | 1.5
          price | null | '1234' | '1234'
          days | null,'items':{'name':'io.debezium.time.Date'} | [-1] | ['1969-12-31']
          tags | null,'values':{'name':'io.debezium.time.Date'} | {'a':-1} | {'a':'1969-12-31'}
          size | null,'fields':[{'field':'value','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'}}] | {'value':'/2k='} | {'value':-1.51}
          born | 'io.debezium.time.Date' | -1 | '1969-12-31'
          seen | 'io.debezium.time.Timestamp' | 1001 | '1970-01-01T00:00:01.001Z'
          seen | 'io.debezium.time.MicroTimestamp' | -1 | '1969-12-31T23:59:59.999999Z'
          seen | 'io.debezium.time.NanoTimestamp' | 1000 | '1970-01-01T00:00:00.000001Z'
          seen | 'io.debezium.time.ZonedTimestamp' | '2020-01-01T00:00:00Z' | '2020-01-01T00:00:00Z'
          """)
  void convertsValuesByTheirSchema(String column, String type, String value, String expected) {
    String event =
        "{'schema':{'fields':[{'field':'after','fields':[{'field':'%s','name':%s}]}]},'payload':{'op':'c','after':{'id':1,'%s':%s}}}"
            .formatted(column, type, column, value);

    assertThat(convertEvent(event))
        .isEqualTo("{'op':'upsert','row':{'id':1,'%s':%s}}".formatted(column, expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'op':'c','after':{'id':1,'price':'1234'}} | may be a decimal in base64
          {'op':'c','after':{'id':1,'seen':1700000000000}} | no known unit of time
          {'op':'c','after':{'id':1,'born':99999999999999999999}} | out of range
          {'op':'c','after':{'id':1,'other':1}} | other
          {'op':'c','after':{'id':1,'note':'__debezium_unavailable_value'}} | REPLICA IDENTITY FULL
          {'op':'u','before':{'id':2},'after':{'id':1}} | changes the key column 'id'
          {'op':'d','before':null} | lacks the key column 'id'
          {'op':'t'} | truncated
          {'id':1} | no change event
          {'op':'d','before':{'id':1}} 1 | invalid JSON
          """)
  void rejectsWhatItCannotApply(String event, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> convertEvent(event))
        .withMessageContaining(message);
  }

  @Test
  void skipsTombstones() {
    assertThat(convertEvent("null")).isNull();
    assertThat(convertEvent("{'schema':null,'payload':null}")).isNull();
  }

  @Test
  void rejectsASecondSourceTable() {
    String event = "{'op':'c','after':{'id':1},'source':{'schema':'public','table':'%s'}}";
    assertThat(convertEvent(event.formatted("products"))).isNotNull();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> convertEvent(event.formatted("orders")))
        .withMessageContainingAll("public.orders", "public.products");
  }

  /** Also checks that {@code write} accepts the operation. */
  private String convertEvent(String event) {
    byte[] json = event.replace('\'', '"').getBytes(UTF_8);
    byte[] operation = events.convertEvent(SCHEMA, json, 0, json.length);
    if (operation == null) {
      return null;
    }
    new JsonRequestParser(SCHEMA).parseKeyedOperation(operation, 0, operation.length);
    return new String(operation, UTF_8).replace('"', '\'');
  }
}
