package io.lodestar.cli.kafka;

import static io.lodestar.cli.kafka.GatewayFixture.TIMEOUT;
import static io.lodestar.cli.kafka.GatewayFixture.listPartitions;
import static io.lodestar.cli.kafka.ReceivedRecord.pollRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.cli.CliRun;
import io.lodestar.client.Row;
import io.lodestar.core.net.TlsContexts;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Credentials;
import io.lodestar.launcher.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateways with credentials. */
@Timeout(300)
class KafkaSecurityIT {
  @TempDir static Path directory;
  private static Path certificates;
  private static GatewayFixture fixture;

  @BeforeAll
  static void startCluster() {
    certificates = directory.resolve("certificates");
    runCerts("init");
    runCerts("issue reader --grant read:orders,write:secrets --token");
    runCerts("issue service --grant read:orders");
    runCerts("issue prometheus --grant monitor:* --token");
    runCerts("issue former --grant read:* --token");
    String node = certificates.resolve("node").toString();
    fixture =
        new GatewayFixture(
            directory,
            GatewayFixture.createSpec(1).withSetting("security.credentials", node),
            2,
            List.of("--credentials", node, "--revoked", "former", "--compression", "lz4"),
            List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    for (String name : List.of("orders", "secrets")) {
      fixture.createTable(name, Schema.parse("id INT", "id"), 1).upsertRow(Row.of("id", 1));
    }
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void tokenAndCertificateReadOnlyTheirTables() throws IOException {
    for (Map<String, Object> settings : List.of(useToken("reader"), useCertificate("service"))) {
      try (var consumer = fixture.newConsumer(settings)) {
        assertThat(consumer.listTopics()).containsOnlyKeys("orders", "orders.changes");
        consumer.assign(listPartitions("orders", 1));
        assertThat(pollRecords(consumer, 1).getFirst().key()).isEqualTo("{\"id\":1}");
        for (String topic : List.of("secrets", "secrets.changes", "absent")) {
          assertThatThrownBy(() -> consumer.partitionsFor(topic))
              .isInstanceOf(TopicAuthorizationException.class);
        }
      }
    }
  }

  @Test
  void groupBelongsToItsFirstCaller() throws Exception {
    var partition = new TopicPartition("orders", 0);
    Map<String, Object> owner = useToken("reader");
    Map<String, Object> other = useCertificate("service");
    Map<String, Object> operator = useCertificate("admin");
    List.of(owner, other, operator)
        .forEach(settings -> settings.put("bootstrap.servers", fixture.getBootstrapServers()));
    List.of(owner, other).forEach(settings -> settings.put("group.id", "pricing"));
    try (Admin otherAdmin = Admin.create(other);
        Admin operatorAdmin = Admin.create(operator)) {
      try (var member = fixture.newConsumer(owner);
          var intruder = fixture.newConsumer(other)) {
        member.subscribe(List.of("orders"));
        pollRecords(member, 1);
        intruder.subscribe(List.of("orders"));
        assertThatThrownBy(() -> intruder.poll(TIMEOUT))
            .isInstanceOf(GroupAuthorizationException.class);
        member.commitSync();
      }
      assertThatThrownBy(() -> KafkaGroupIT.resetGroup(otherAdmin, "pricing", partition, 0))
          .hasCauseInstanceOf(GroupAuthorizationException.class);
      assertThatThrownBy(() -> otherAdmin.deleteConsumerGroups(List.of("pricing")).all().get())
          .hasCauseInstanceOf(GroupAuthorizationException.class);

      KafkaGroupIT.resetGroup(operatorAdmin, "pricing", partition, 0);
    }
    var reader = fixture.client.openTable("orders").getReaders().listLags().getFirst();
    assertThat(reader.owner()).isEqualTo("reader");
    assertThat(reader.countLag()).isEqualTo(1);
  }

  @Test
  void gatewaysFindEachOtherOverTls() throws IOException {
    Map<String, Object> settings = useToken("reader");
    settings.put("bootstrap.servers", fixture.getBootstrapServers());
    try (Admin admin = Admin.create(settings)) {
      Polling.waitUntil(
          "both gateways are listed",
          TIMEOUT,
          () ->
              admin
                      .describeCluster()
                      .nodes()
                      .toCompletionStage()
                      .toCompletableFuture()
                      .join()
                      .size()
                  == 2);
    }
  }

  @Test
  void fetchWithoutMetadataIsAuthorizedToo() throws IOException {
    var topic =
        new FetchRequestData.FetchTopic()
            .setTopic("secrets")
            .setPartitions(List.of(new FetchRequestData.FetchPartition()));
    try (RawConnection connection = connectWithTls("service")) {
      var response =
          connection.call(
              new FetchRequestData().setTopics(List.of(topic)), 12, FetchResponseData.class);

      assertThat(response.responses().getFirst().partitions().getFirst().errorCode())
          .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    }
  }

  @ParameterizedTest
  @CsvSource({"prometheus, 200", "admin, 200", "reader, 403", "service, 403", "former, 401"})
  void metricsNeedThePermissionToMonitor(String caller, int expectedStatus) throws Exception {
    Path callerDirectory = certificates.resolve(caller);
    URI uri =
        URI.create(
            "https://" + fixture.getMetricsAddress(fixture.gateways.getFirst()) + "/metrics");
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    if (Files.exists(callerDirectory.resolve("token"))) {
      request.header(
          "Authorization", "Bearer " + Files.readString(callerDirectory.resolve("token")).strip());
    }
    try (HttpClient http =
        HttpClient.newBuilder()
            .sslContext(
                TlsContexts.createClientContext(Credentials.load(callerDirectory)).context())
            .build()) {
      var response = http.send(request.build(), BodyHandlers.ofString());

      assertThat(response.statusCode()).isEqualTo(expectedStatus);
      assertThat(response.body().contains("lodestar_gateway_connections"))
          .isEqualTo(expectedStatus == 200);
    }
  }

  @Test
  void refusesRevokedAndInvalidTokens() throws IOException {
    Files.writeString(
        Files.createDirectories(certificates.resolve("invalid")).resolve("token"), "password");
    for (String caller : List.of("former", "invalid")) {
      try (var consumer = fixture.newConsumer(useToken(caller))) {
        assertThatThrownBy(consumer::listTopics).isInstanceOf(SaslAuthenticationException.class);
      }
    }
  }

  @Test
  void requestsNeedTlsAndAuthentication() throws IOException {
    // The directory of a token has no certificate to present.
    try (RawConnection anonymous = connectWithTls("reader");
        var plaintext = new RawConnection(fixture.gateways.getFirst().getAddress())) {
      byte[] request = RawConnection.encodeRequest(new MetadataRequestData(), 1);
      anonymous.sendBytes(request);
      assertThat(anonymous.waitForClose()).isTrue();
      plaintext.sendBytes(request);
      // TLS answers with an alert of seven bytes at most.
      for (int byteCount = 0; !plaintext.waitForClose(); byteCount++) {
        assertThat(byteCount).isLessThan(7);
      }
    }
  }

  @Test
  void expiryClosesAnOpenConnection() throws IOException {
    runCerts("issue temporary --grant read:orders --validity 3s");
    try (RawConnection connection = connectWithTls("temporary")) {
      assertThat(connection.waitForClose()).isTrue();
    } catch (SSLException e) {
      // On a slow machine the certificate expires before the handshake.
      assertThat(e).hasMessageContaining("certificate");
    }
  }

  private static void runCerts(String command) {
    CliRun.run("", ("certs " + command + " --dir=" + certificates).split(" ", -1))
        .expectExitCode(0);
  }

  private static RawConnection connectWithTls(String caller) throws IOException {
    Address address = fixture.gateways.getFirst().getAddress();
    return new RawConnection(
        TlsContexts.createClientContext(Credentials.load(certificates.resolve(caller)))
            .context()
            .getSocketFactory()
            .createSocket(address.host(), address.port()));
  }

  private static Map<String, Object> useToken(String caller) throws IOException {
    Map<String, Object> settings = trustAuthority("SASL_SSL");
    settings.put("sasl.mechanism", "PLAIN");
    settings.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"%s\" password=\"%s\";"
            .formatted(caller, readCredential(caller, "token").strip()));
    return settings;
  }

  private static Map<String, Object> useCertificate(String caller) throws IOException {
    Map<String, Object> settings = trustAuthority("SSL");
    settings.put("ssl.keystore.type", "PEM");
    settings.put("ssl.keystore.key", readCredential(caller, "tls.key"));
    settings.put("ssl.keystore.certificate.chain", readCredential(caller, "tls.crt"));
    return settings;
  }

  private static Map<String, Object> trustAuthority(String protocol) {
    return new HashMap<>(
        Map.of(
            "security.protocol",
            protocol,
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            certificates.resolve("node/ca.crt").toString()));
  }

  private static String readCredential(String caller, String file) throws IOException {
    return Files.readString(certificates.resolve(caller).resolve(file));
  }
}
