# Listing many named readers exhausted the heap

Status: fixed.

**Found** by an independent tester (a model) of the clients. Four concurrent HTTP listings of 1,000,000 offsets crashed nodes and stalled the controller.

**Cause.** The controller built one response with two boxed map entries per offset, and the gateway copied it twice. A hedged call multiplied the work.

**Fix.** `readers.listPage` returns about 4,096 offsets at a time. The gateway reduces each page to its text, collects two listings at once, and charges the response until it is read.
Listings of tables have the same two limits.

**Tests.** `HttpResourcesIT.servesConcurrentListingsOfTheMaximumOffsetCount` loses its node without the fix. The reproduction passes.

**Cost.** A listing takes one call per page and one more, and its pages are from different moments. `readers.list` now needs a name, in protocol version 3.
