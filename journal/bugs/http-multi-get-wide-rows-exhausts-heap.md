# HTTP lookups of sparse, wide rows exhausted the heap

Status: fixed.

**Found** by an independent tester (a model) of the clients, and by one of the limits. Eight concurrent multi-gets of 1,000 rows with 1,000 columns, nearly all null, crashed a node with 512 MiB.

**Cause.** A null was charged nothing, but took a map entry and its name in several copies of the JSON. A page of a bucket key was charged only after its handler had woken.

**Fix.** A multi-get keeps its rows encoded, and decodes one at a time while it writes the response. A page is charged for each cell, on the event loop that decodes it.
A long JSON body is produced twice, first to count its length. A chunked response was rejected, because HTTP/1.0 clients may look up rows.
Long responses to `GET`, which nothing had charged, now share a limit until their clients have read them.

**Tests.** `HttpResourcesIT.servesConcurrentLookupsOfSparseWideRows` fails without the fix. `HttpEndpointTest.refusesLongResponsesWhileUnreadOnesFillTheirLimit` covers the limit.
Both reproductions pass, with status 200 for every request.

**Cost.** A response above 64 KiB is serialized twice, which was not measured. Stalled clients can cause status 503 for other long responses until they are disconnected.
