package io.lodestar.kafka.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.runtime.Address;
import io.lodestar.kafka.cluster.GatewayMembership.Broker;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GatewayMembershipTest {
  private static final List<Address> ADDRESSES =
      IntStream.range(0, 4).mapToObj(index -> new Address("gateway" + index, 9092)).toList();

  private final GatewayMembership membership = new GatewayMembership(ADDRESSES.get(0), ADDRESSES);

  @Test
  void spreadsKeysEvenlyAndMovesOnlyThoseOfAFailedGateway() {
    ADDRESSES.subList(1, 4).forEach(peer -> membership.setLiveness(peer, true));
    List<Address> before = listOwners();
    membership.setLiveness(ADDRESSES.get(3), false);
    List<Address> after = listOwners();

    assertThat(before.stream().collect(groupingBy(owner -> owner, counting())).values())
        .hasSize(4)
        .allSatisfy(count -> assertThat(count).isBetween(900L, 1100L));
    for (int key = 0; key < before.size(); key++) {
      assertThat(after.get(key).equals(before.get(key)))
          .isEqualTo(!before.get(key).equals(ADDRESSES.get(3)));
    }
  }

  @Test
  void disconnectedGatewayListsItselfOnlyWithoutALivePeer() {
    membership.setConnected(false);
    assertThat(membership.getLiveBrokers()).containsExactly(membership.getSelf());

    membership.setLiveness(ADDRESSES.get(1), true);
    assertThat(membership.getLiveBrokers()).map(Broker::address).containsExactly(ADDRESSES.get(1));

    membership.setConnected(true);
    assertThat(membership.getLiveBrokers()).hasSize(2);
  }

  private List<Address> listOwners() {
    return LongStream.range(0, 4000)
        .mapToObj(key -> GatewayMembership.chooseBroker(membership.getLiveBrokers(), key).address())
        .toList();
  }
}
