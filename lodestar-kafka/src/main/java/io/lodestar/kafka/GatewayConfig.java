package io.lodestar.kafka;

import io.lodestar.client.ClientConfig;
import io.lodestar.core.runtime.Address;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link KafkaGateway}.
 *
 * @param client its credentials are also the gateway's certificate, and turn on TLS for consumers
 * @param advertisedAddress the address at which consumers and peers reach this gateway
 * @param metricsAddress the address of the endpoint for Prometheus, or null for none
 * @param peers the advertised addresses of all gateways, or none if this is the only one
 * @param compression Kafka's name of a codec
 * @param isInsecure allows listening beyond loopback without TLS
 */
public record GatewayConfig(
    ClientConfig client,
    Address listenAddress,
    Address advertisedAddress,
    @Nullable Address metricsAddress,
    List<Address> peers,
    String compression,
    Set<String> revokedCallers,
    boolean isInsecure) {}
