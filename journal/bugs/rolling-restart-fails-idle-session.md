# A change of leader fails the writes of a client that had been idle

Status: fixed.

An independent tester (a model) of replication found it. In six graceful restarts, thousands of writes failed with `outcome unknown: the session with bucket 1 expired`.

The client learned of the expiry only from the new leader, while its transmissions to the old one were unanswered, so it could not move them to a new session.
A client that awaits no result now advances its session's stamp, and the bucket keeps the greatest one. An expired session then reopens at once, and its earlier writes stay below the stamp floor.
A new session after each pause would have multiplied the sessions, because the client does not know `session.timeout`.

`ExpiryScenarioTest.writesOfIdleClientSurviveFailover` fails on build 4e0750cc with the same message. In the reproduction, none of 213,930 writes fails.

**Cost.** The first write after a pause of 250 ms logs about 10 B more.
