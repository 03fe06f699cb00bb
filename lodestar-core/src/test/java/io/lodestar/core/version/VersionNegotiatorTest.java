package io.lodestar.core.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersionNegotiatorTest {
  private static final Release FIRST = new Release("0.4.0", 1, 1);
  private static final Release SECOND = new Release("0.5.0", 1, 2);
  private static final Release THIRD = new Release("0.6.0", 2, 3);

  @Test
  void usesNewProtocolOnlyAfterFinalization() throws VersionMismatchException {
    assertVersion(createMember(SECOND, 1), createMember(FIRST, 1), 1);
    assertVersion(createMember(SECOND, 1), createMember(SECOND, 1), 1);
    assertVersion(createMember(SECOND, 1), VersionOffer.ofClient(SECOND), 1);
    assertVersion(createMember(SECOND, 2), createMember(SECOND, 2), 2);
    assertVersion(createMember(SECOND, 2), VersionOffer.ofClient(SECOND), 2);
  }

  @Test
  void admitsClientsOfAdjacentReleases() throws VersionMismatchException {
    assertVersion(createMember(SECOND, 2), VersionOffer.ofClient(FIRST), 1);
    assertVersion(createMember(FIRST, 1), VersionOffer.ofClient(SECOND), 1);
  }

  @Test
  void refusesClientWithBothReleasesAndNextStep() {
    assertRefusal(
        createMember(THIRD, 2),
        VersionOffer.ofClient(FIRST),
        /* permanent= */ true,
        "the client's release 0.4.0 (cluster version 1) is too old for the node's release 0.6.0 (cluster versions 2 to 3). Upgrade the client");
    assertRefusal(
        createMember(SECOND, 1),
        VersionOffer.ofClient(THIRD),
        /* permanent= */ true,
        "release 0.6.0 (cluster versions 2 to 3) is too new for the node's release 0.5.0 (cluster versions 1 to 2) at cluster version 1. Use a client");
  }

  @Test
  void refusesServerThatLacksClusterVersion() {
    for (int requiredVersion : List.of(VersionOffer.NO_VERSION, 1)) {
      assertRefusal(
          createMember(SECOND, 2),
          createMember(FIRST, requiredVersion),
          /* permanent= */ false,
          "release 0.4.0 (cluster version 1) is too old for this cluster");
    }
    assertRefusal(
        createMember(FIRST, 1),
        createMember(THIRD, VersionOffer.NO_VERSION),
        /* permanent= */ false,
        "release 0.6.0 (cluster versions 2 to 3) is too new for this cluster, which is at cluster version 1");
    assertRefusal(
        createMember(SECOND, 2),
        createMember(SECOND, 1),
        /* permanent= */ false,
        "has yet to store cluster version 2");
  }

  @Test
  void reportsVersionsOfMembersOnly() {
    List<Integer> versions = new ArrayList<>();
    var negotiator = new VersionNegotiator(FIRST);
    negotiator.becomeServer(versions::add);
    VersionOffer peer = createMember(SECOND, 2);

    assertThatThrownBy(() -> negotiator.negotiate(negotiator.getOffer(), peer, false))
        .isInstanceOf(VersionMismatchException.class);
    assertThat(versions).isEmpty();
    assertThatThrownBy(() -> negotiator.negotiate(negotiator.getOffer(), peer, true))
        .isInstanceOf(VersionMismatchException.class);
    assertThat(versions).containsExactly(2);
  }

  @Test
  void closesOnlyOlderServersAtFinalization() {
    List<String> closed = new ArrayList<>();
    var negotiator = new VersionNegotiator(SECOND);
    negotiator.requireVersion(1);
    negotiator.trackConnection(VersionOffer.ofClient(FIRST), () -> closed.add("client"));
    negotiator.trackConnection(createMember(SECOND, 1), () -> closed.add("new"));
    negotiator.trackConnection(createMember(FIRST, 1), () -> closed.add("old"));
    negotiator.trackConnection(createMember(FIRST, 1), () -> closed.add("untracked")).run();
    assertThat(closed).isEmpty();

    negotiator.requireVersion(2);
    negotiator.trackConnection(createMember(FIRST, 1), () -> closed.add("late"));

    assertThat(closed).containsExactly("old", "late");
  }

  @Test
  void closesMembersThatHadNotStoredTheVersionAtItsActivation() {
    List<String> closed = new ArrayList<>();
    var negotiator = new VersionNegotiator(SECOND);
    negotiator.trackConnection(createMember(SECOND, 1), () -> closed.add("unproven"));
    negotiator.requireVersion(2);
    negotiator.trackConnection(createMember(SECOND, 2), () -> closed.add("proven"));
    negotiator.trackConnection(
        createMember(SECOND, VersionOffer.NO_VERSION), () -> closed.add("joining"));
    assertThat(closed).isEmpty();

    negotiator.activateVersion(2);
    negotiator.trackConnection(createMember(SECOND, 1), () -> closed.add("late"));

    assertThat(closed).containsExactly("unproven", "late");
  }

  private static VersionOffer createMember(Release release, int requiredVersion) {
    return new VersionOffer(release, /* server= */ true, requiredVersion);
  }

  private static void assertVersion(VersionOffer first, VersionOffer second, int expected)
      throws VersionMismatchException {
    assertThat(first.negotiateVersion(second)).isEqualTo(expected);
    assertThat(second.negotiateVersion(first)).isEqualTo(expected);
  }

  private static void assertRefusal(
      VersionOffer first, VersionOffer second, boolean permanent, String expectedText) {
    for (var pair : List.of(List.of(first, second), List.of(second, first))) {
      var refusal =
          catchThrowableOfType(
              VersionMismatchException.class, () -> pair.get(0).negotiateVersion(pair.get(1)));
      assertThat(refusal).hasMessageContaining(expectedText);
      assertThat(refusal.isPermanent()).isEqualTo(permanent);
    }
  }
}
