# A repair left the controller's majority in one rack

Status: fixed.

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With nodes in the racks a, b, c and a, rack c was down for longer than `repair.delay` and returned. The controller stayed on a, b and a, and had no majority when rack a restarted.

**Cause.** Only buckets were spread over racks, as a part of balancing. That step also counted only distinct racks, so it accepted three of five replicas in one.

**Fix.** `RackSpreader` moves a replica of the controller or of a bucket whenever fewer replicas then share a rack, also with `balance.enabled` off. No other optional move makes more share one, so replicas do not move back. Existing clusters are corrected without an operator.

**Tests.** `RackScenarioTest.controllerReturnsToThirdRack`, `PlacementTest.movesControllerOutOfSeedsRack` and `PlacementTest.leavesNoMajorityOfFiveReplicasInOneRack` failed before the fix. The reproduction passes.

**Cost.** `balance.enabled = false` no longer prevents these copies. The controller leaves seeds that share a rack.
