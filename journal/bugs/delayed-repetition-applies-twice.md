# A timely repetition applies twice if a fault delays it

Status: fixed.

An independent tester (a model) who checked recorded requests against the promises found it. A keyed increment was repeated after 595 s, packets were dropped for 20 s, and the counter ended at 2.

## Cause

The key expired exactly at `session.timeout`, and the leader took the late repetition for a new key.

## Fix

- Keys stay for a margin of 5%, at least 2 s. By default that is the client's request timeout.
- Each expiry logs a *horizon*: the latest time at which a timely repetition of the expired keys can have begun. So does the end of the period after a declared loss.
- A run states the age of its call. An unknown key from before the horizon is not evaluated. It is logged with an unknown outcome, so later repetitions cannot apply it either.
- A run also states a lower bound of its transmission by the node's monotonic clock. If its time in transit could cross the horizon, it is refused with the node's time, and sent again.

The first attempt detected the time in transit by the call's wall-clock stamp. A test in which the client's clock had advanced by an hour still applied the write twice.

## Tests

The three cases of `ExpiryScenarioTest.repetitionThatIsDelayed…` fail on build 4e0750cc. The reproduction passes.

## Cost

Entry and state format 5, and transport 3. Keys take 5% more memory, so a bucket's limit rose by 2 MiB. Once keys have expired, the first new key on a connection takes another round trip.
A new key whose call is delayed beyond the margin can get an unknown outcome.
